# `FOR UPDATE` does not exclude on a table with an escrow column

Status: open

Found by the review of the known issues at da82c549.

Symptom: two transactions lock the same row with `FOR UPDATE`, and both get it. If both then change another column of it, one gets 40001 after its side effects.

Cause: a locking clause on such a table takes a shared lock, so that an ORM's checkout of lock, add and save [commits at the full rate](../../docs/guides/hot-rows.md#escrow-columns).

Fix: none. The statement does not tell whether the client will only change the counter, or needs exclusion. `SKIP LOCKED` and an advisory lock do exclude.

Failed attempt (e1c7fd65, undone): locking clauses excluded each other and waited, while changes of escrow columns without a lock still passed. That ended the overlap, but broke the promise that those checkouts
commit unmodified at the full rate, which is what the column is declared for. They could also get 40P01 or 55P03, and have no retry. In single runs of 8 s, 12 clients on three local sites with wide-area delays locked
one row, and saved its counter:

| Version | Sales | Overlapping holders |
| --- | --- | --- |
| 0.4.0 | 565 | 112 |
| With the attempt | 108 | 0 |

An exclusive holder takes at least one commit latency, so no fix gives both exclusion and that rate.

Cost: none.

Test: `OpenLockBugsTest.rowWithAnEscrowColumnHasTwoHolders`, which is expected to fail.
