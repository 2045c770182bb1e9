# After a forced recovery, the survivor committed other sites' transactions of the lost history

Status: fixed

Found by a review of [the fix for replicas](replica-resubmits-commit-of-lost-history.md) at d8342b12.

Symptom: a site was paused while the other two deleted a row and inserted another with its unique value. After their loss and `recover-majority`, it had both rows. In another run it
stopped serving, with "state digests differ". A survivor logged the same when a dropped site was added again with its old disk, or had only been paused.
The first two runs had a `broadcast.failure_timeout` of 3 s. With the default, the simulation shows them, and two runs on a cluster did not.

Causes: a payload names its snapshot by a seqno, and certification takes that for one of its own history. Payloads of the lost history entered the new one in three ways.

- A paused sequencer resumed, and ordered the payloads in its socket buffers before it learned that it was deposed. They had read entries of the later view. A recovery keeps the whole log.
- The survivor ordered the dropped sites' payloads that were in its pool, because a removed site stays a recipient until its removal is stable.
- A survivor that was ahead, or a dropped site that was added again, resubmitted its pending payloads while it copied the new history's rows.

Fix: `Outbox` holds a payload for a peer until that peer has reported the view of the origin's stable entries. `LostHistoryFilter` drops the peers' payloads when the log enters
a new generation. From then on it takes an origin's payloads only while that origin reports a log of that generation and needs no checkpoint.

Failed attempts: the filter alone left the first way open.

Cost: after a view change, a far site gets payloads only once its report of that view has reached their origin. After a forced recovery, the other survivors' first payloads
can need a resubmission. An origin of an earlier release still has the first way, and a sequencer of one the other two.

Test: `LostHistoryPayloadTest`.
