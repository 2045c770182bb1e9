# After a failover, a client's first commit waits for the full lease of its dead site

Status: open

Found by the comparison of the promises with the reference at e16199f4.

Symptom: the commits of a client that moves from a dead site wait until 1.6 s after the death. The promise is 800 ms.

Cause: a site serves a client that was attached only there under the lease of 1.5 s. The others cannot tell a dead site from one that is cut off, so an earlier answer would let that client miss its own commit there.

Not yet tried: the short lease for all clients. Each pause of 600 ms would then refuse the reads of all of them.

Test: `MultiSiteClientTest.failoverFromSilentSiteDelaysCommitBeyondShortLease` is expected to fail.
