# A replica that had missed a forced recovery kept trusting the dropped sites

Status: fixed for a replica that catches up from a log

Found by the independent test of operations at da82c549.

Symptom: the replica was down during a recovery and the addition of a site. When the dropped sites were started later, it followed them.

Cause: it took the first configuration that it confirmed in a generation for the forced one, which [trusts all sites](removed-sites-key-stays-valid.md).

Fix: it notes a change of the members among the entries that it receives.

Failed attempts: none was built. A checkpoint does not show whether its configuration is the forced one, so a replica that copies one trusts all sites until the next change.

Cost: none known.

Test: `ReplicaTrustTest`.
