# A client with many sessions can use up the advisory locks

Status: fixed from cluster version 6

Found by the independent review of the records at e16199f4.

Symptom: after one session had taken 19,000 locks, and 125 others 8 each, every further lock got 53200.

Cause: [the reserve](shared-limits-lock-others-out.md) is shared by sessions, and not by users.

Fix: the limit of 20,000 no longer applies to a session with fewer than 8 locks. Those are granted up to one lock for each 8 KiB of the smallest heap, and a session's first lock always is.
The limit on sessions bounds these.

Rejected: a share for each user. It would refuse an application's own short locks whenever one of its sessions leaks locks, which is the likelier fault.

Cost: the locks can take about a sixteenth of the smallest heap, and about 500 bytes more for each session. The queue of one lock is bounded by the number of sessions instead of 20,000.

Test: `SharedLimitsTest.clientWithManySessionsLeavesLocksToOthers`.
