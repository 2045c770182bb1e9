# A replica that was ahead of a second forced recovery served nobody

Status: fixed

Found by the independent test of operations at da82c549.

Symptom: the replica stayed without a lease until the survivor reached its seqno, which takes an idle cluster a minute for each 300 entries.

Cause: both histories had the same view, so the replica skipped the survivor's entries as duplicates.

Fix: a current upstream has all that was stable a lease ago. If it lacks an entry that the replica received three leases before it subscribed, the replica keeps its rows as a backup, and copies a checkpoint.

Failed attempts: none.

Cost: none known.

Test: `SiteFaultTest.replicaFollowsASecondRecoveryThatIsBehindIt`.
