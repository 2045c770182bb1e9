# A replica that had missed a forced recovery kept trusting the dropped sites

Status: fixed

Found by the independent test of operations at da82c549.

Symptom: the replica was down during a recovery and the addition of a site. When the dropped sites were started later, it followed them. A new or emptied replica trusted them too.

Cause: it took the first configuration that it confirmed in a generation for the forced one, which [trusts all sites](removed-sites-key-stays-valid.md).

Fix: it compares the members with those of the forced configuration that it has received. After a copy, it trusts all sites only if none was added since its last
confirmation. Without a confirmation, all changes of the configuration must have been forced.

Failed attempts: the first version covered only a replica that catches up from a log.

Cost: a new replica may refuse a second recovery until its `confirmed-sites` is deleted. A checkpoint does not show whether a site was dropped by the recovery or removed after it,
so a replica that copies past both trusts all sites until the next change.

Test: `ReplicaTrustTest`.
