# After a forced recovery, the survivor committed a replica's transactions of the lost history

Status: fixed

Found by the independent test of operations at da82c549.

Symptom: a replica had applied commits that the survivor lacked, and had open COMMITs. After the recovery, the survivor had two equal values under a UNIQUE constraint, and a wrong sum. It took a
`broadcast.failure_timeout` of 5 s, so that the payloads outlasted the recovery.

Cause: the replica resubmitted its payloads to a new upstream before it had compared an entry. Certification took the snapshot's seqno for one of its own history.

Fix: a replica submits only to the upstream that has delivered its last entry. That upstream has everything that a payload can have read. The same holds for the payloads of its followers.

Failed attempts: none. Ending the replicas' runs at a forced view would not do: a replica that is ahead passes the check of the next run's seqno.

Cost: after a change of the upstream, a replica's commits wait for its next entry, which takes up to 0.2 s in an idle cluster. A replica of an earlier release still has the bug.

Test: `ForkedReplicaTest`, and `UpstreamLinkTest.submitsOnlyToTheUpstreamThatHasDeliveredTheLastEntry`.
