# A site with another output of a build went unnoticed

Status: fixed

Found by: the code review at e16199f4.

Symptom: none was seen. Only the continuous verification would have found such an index or table.

Cause: the digest covered the payloads and the results of replays, but nothing that a build computes.

Fix: from cluster version 6, it covers the sum of the hashes of the entries.

Test: `BuildDigestTest`.
