# After a failover, a client's first commit waits for the full lease of its dead site

Status: open

Found by the comparison of the promises with the reference at e16199f4.

Symptom: the commits of a client that moves from a dead site wait until 1.6 s after the death. The promise is 800 ms.

Cause: a site serves a client that was attached only there under the lease of 1.5 s. The others cannot tell a dead site from one that is cut off, so an earlier answer would let that client miss its own commit there.

Failed attempts: the short lease for all clients keeps the 800 ms. But a site that lags by 1 s then delays every client's reads by 640 ms, and a site that is cut off refuses them 0.9 s sooner.
Five other cases of `MultiSiteClientTest` failed, so it was undone. A closed connection proves no death either, since a proxy or a firewall can close it.

Test: `MultiSiteClientTest.failoverFromSilentSiteDelaysCommitBeyondShortLease` is expected to fail.
