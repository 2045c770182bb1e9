# reset-password reported success and changed nothing

Status: fixed

Found by: the independent test of suspected bugs at 13a8d40.

Symptom: the old password stayed valid after a reset at a replica, and for the first of two users at a stopped site.

Cause: replicas never looked for a request, and all users shared one file.

Fix: replicas poll too, and each user has a file. A request is renamed before it is applied, so a newer one is not deleted with it.

Cost: a replica has one more thread, which lists its data directory twice a second.

Test: `OfflineSiteTest.resetsThePasswordsOfSeveralUsers`, and `ReplicaTest`.
