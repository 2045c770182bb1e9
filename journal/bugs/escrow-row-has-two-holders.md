# `FOR UPDATE` does not exclude on a table with an escrow column

Status: fixed

Found by the review of the known issues at da82c549.

Symptom: two transactions lock the same row with `FOR UPDATE`, and both get it. If both then change another column of it, one gets 40001 after its side effects.

Cause: a locking clause on such a table took the shared mode that a change of the counter needs, so that an ORM's checkout of lock, add and save committed at the full rate.

Fix: from cluster version 6, each strength has a mode that conflicts as in PostgreSQL, but not with a change of escrow columns. The clause waits even with `ordo.row_locks = fail`,
because those checkouts have no retry.

Failed attempt: each waiter had to move its snapshot past its predecessor. That aborted 134 of 147 checkouts that had loaded the row before they locked it. Such a transaction now keeps its snapshot.

Cost: checkouts that lock one row queue, and can get 40P01 or 55P03. `ordo.row_locks = off` restores their rate, without exclusion. A message that locks the row and ends in COMMIT can get 40001 beside a holder,
as on other tables. In single runs of 8 s, 12 clients on three local sites with wide-area delays locked one row, and saved its counter:

| Version | Sales | Overlapping holders |
| --- | --- | --- |
| 0.4.0 | 565 | 112 |
| With the fix | 108 | 0 |
| The same with `ordo.row_locks = off` | 1,479 | 233 |

Test: `EscrowRowLockTest`. Two older tests of a row with two holders now use `FOR SHARE`.
