# A replica that missed a recovery, an addition and a removal trusted the dropped sites

Status: fixed

Found by the independent test of the store's fixes.

Symptom: after the survivor's death, it followed the dropped sites, and a strict read lacked its own commits.

Cause: it looked for [a change of the members](absent-replica-trusts-dropped-sites.md) by comparing the sites with those of the forced configuration. They were equal again.

Fix: each configuration that the replica receives after the forced one ends its trust, unless it only gives a survivor its vote.

Failed attempts: none.

Cost: none.

Test: `ReplicaTrustTest`.
