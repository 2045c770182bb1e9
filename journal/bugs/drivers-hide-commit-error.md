# Some Node.js drivers hide an error at COMMIT

Status: a defect of the drivers, which do the same with PostgreSQL

Found by the independent test of clients.

Symptom: the application sees success, or hangs, although the commit has failed. An INSERT that violates a deferred foreign key gives the
same results on PostgreSQL 15.18 and on three Ordo sites, and stores no row:

| Call | Result on both |
| --- | --- |
| Knex 3.3.0, `await trx.commit()` | Success |
| `knex.transaction(callback)`, or `await trx.executionPromise` | 23503 |
| Knex's `stream()`, or `read()` of pg-cursor 2.22.1, in autocommit mode | No answer within 3 s |
| pg-cursor in a block | 23503 at COMMIT |
| postgres.js 3.4.13, `cursor()` in autocommit mode, left at the first row | Success |
| The same, read to its end | 23503 |

Cause: these calls do not pass on an error that answers COMMIT or Sync. Ordo reports conflicts there, so its clients meet that more often.

Fix: none in Ordo, which sends the error. It cannot report a conflict earlier: only the commit's position in the order decides it, and
these calls await the statement's result before they commit. [The manual](../../docs/reference/clients.md) names the safe calls.

Failed attempts: none.

Cost: none.

Test: none of the drivers. `HeldResultTest` checks that the error is sent.
