# A client with many sessions can use up the advisory locks

Status: open

Found by the independent review of the records at e16199f4.

Symptom: after one session had taken 19,000 locks, and 125 others 8 each, every further lock got 53200.

Cause: [the reserve](shared-limits-lock-others-out.md) is shared by sessions, and not by users.

Fix: none. Give the role a `CONNECTION LIMIT`.

Failed attempts: none was built. A share for each user would refuse an application's own short locks whenever one of its sessions leaks locks, which is the likelier fault.

Test: `SharedLimitsTest.clientWithManySessionsLeavesLocksToOthers`, which is expected to fail.
