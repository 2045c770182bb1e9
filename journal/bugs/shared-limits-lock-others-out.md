# One client could use up the advisory locks or the pending logins

Status: fixed

Found by the independent review of the records at 13a8d40.

Symptom: after one session had taken 20,000 locks, every other lock got 53200. With 10,000 silent connections open, a site closed
every new one for 60 s.

Cause: both limits were first come, first served.

Fix: the last 1,000 locks are left to sessions that hold fewer than 8. At the limit, a new connection replaces one that has not
logged in for 5 s, or one from a host that has over twice as many pending. [A client with many sessions](many-sessions-use-up-advisory-locks.md) can still use up the locks.

Cost: one session gets 19,000 locks.

Test: `SharedLimitsTest`.
