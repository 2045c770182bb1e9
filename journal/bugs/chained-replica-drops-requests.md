# A chained replica drops open requests

Status: fixed

Found by the independent test of clients' histories at 13a8d40.

Symptom: Requests failed when the replica's upstream replica changed its own upstream.

Cause: `UpstreamLink` resubmitted only its own payloads.

Fix: It keeps its followers' payloads until they are ordered, for at most ten failure timeouts.

Failed attempts: none.

Cost: none.

Test: `UpstreamLinkTest`.
