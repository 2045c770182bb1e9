# A replica stays on a link that is too slow for small rows

Status: fixed

Found by the independent test of the fixes at ff909444. 13a8d40 has it too.

Symptom: when the link from its upstream falls below the load, a replica refuses reads for as long as that lasts, although its other links are fast.
Setting `replica.upstream` to another site avoids it.

Cause: each message arrives within the timeout, and says that the upstream is current, although it has queued for seconds.

Fix: an upstream is slow once one of the replica's own payloads has not returned within 1 s in which the replica has read without a pause.
A full apply pipeline is such a pause, so a replica that is short of CPU stays. A slow upstream is avoided for a minute.

Failed attempts: none. A lapsed lease alone is no sufficient sign: a replica that is short of CPU has it too, and all replicas of a region would then dial remote sites.

Test: `UpstreamLinkTest.leavesUpstreamWhoseQueueOutlastsOwnPayloads`.
