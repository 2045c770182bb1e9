# Suspected transaction bugs that broke no promise

The independent review of the records at 13a8d40 suspected these. Two others were real:
[a local replay error](../bugs/local-replay-error-serves-diverged-state.md) and [shared limits](../bugs/shared-limits-lock-others-out.md).
The runs had three sites with 2 GB each, beside six clients on one hot row.

| Suspicion | Result |
| --- | --- |
| The Bloom filter gives OD003 for an id that never committed | From reading: the error means "unknown", bars nothing, and never replaces a stored outcome. The form with an age always answers |
| More statements are costly only in replay | Fifteen more quadratic or explosive statements on strings, numerics, arrays, JSON and joins delayed no commit by over 0.25 s |
| A transaction that creates thousands of objects stalls the sites | 4,000 tables, each with a sequence, two keys and a check, delayed other commits by up to 1.7 s, with no error. The delay grows with the transaction |
| `ordo_set_replay(false)` leaves SQL on the apply thread | It does, within the same cost budget. An internal error there aborts only its transaction |
| A reader near a range deletion loses its snapshot | Ten TRUNCATEs and 600 MB of inserts expired neither an old reader nor those that began right after each. That needs the documented limit on pinned files, which this load did not reach |

`ConcurrentLoginTest`, `SubmissionOutcomeTest` and `ExecutorFailureTest` each fail once the guard that they test is removed.
`ReplayableSyntaxTest` finds a new keyword in the parsers that replay uses, but not a new combination of known ones.
