# An independent check of locks and request ids

The load, its protocol client and its checker share no code with Ordo or its tests, and are not in this repository. All runs used
unchanged builds as separate processes, with emulated wide-area links, on one shared machine with 32 cores. Times are therefore rough.

## The recorded shop

60 clients lock accounts in nine forms, claim jobs with `SKIP LOCKED`, call replayed functions, sell through an escrow column and take advisory locks.
Half use `fail` and half `wait`, and a third connect through PgBouncer in transaction mode. Each records an external payment between its
rows and its COMMIT. 55% of the requests set an id; some of those break their connection at COMMIT, and then retry or resolve it at a random node.

A full round has 17 faults: a kill, a kill of all nodes, a wiped disk, a restart, three pauses, three isolations, two one-way partitions, two partitions
of all sites, a slow and lossy link, an idle holder and a disconnected one.

| Run | Commit | Sites + replicas | Faults | Attempts | Load average | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | A draft of c19b0400 | 5 + 1 | 11 | 34,068 | 59 | Passed |
| 2 | ad6e011f, upgraded to c19b0400 under load | 3 + 1 | 4 restarts, then 2 | 64,758 | 92 | **Failed**: find 5 |
| 3 | c19b0400 with `ordo.row_locks = off` | 3 | 0 | 6,430 | 98 | Failed, as this control must |
| 4 | bd2f8cfb | 5 + 1 | 17 | 59,418 | 100 | Passed |
| 5 | 95abc6ce | 5 + 1 | 17 | 46,439 | 50 | **Failed**: find 12, in one attempt |
| 6 | 302a6c14, with the seed of run 5 | 5 + 1 | 17 | 39,907 | 21 | Passed |

One more run did not start, because a port was in use. Each cell below has the violations and the number of checks.

| Promise | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| P1: an acknowledged commit is stored with the values that its client got | 0 / 24,608 | 0 / 45,731 | 0 / 4,922 | 0 / 39,096 | 0 / 29,864 | 0 / 25,071 |
| P1: all nodes end with equal rows | 0 / 6 | 0 / 4 | 0 / 3 | 0 / 6 | 0 / 6 | 0 / 6 |
| An aborted attempt leaves nothing | 0 / 8,007 | 0 / 15,201 | 0 / 1,199 | 0 / 17,993 | 0 / 14,749 | 0 / 13,193 |
| P2: a counter loses no update | 0 / 26 | 0 / 26 | 0 / 26 | 0 / 26 | 0 / 26 | 0 / 26 |
| P2: replayed sales and "sold out" answers are serial | 0 / 6,493 | 0 / 11,828 | 0 / 1,289 | 0 / 10,271 | 0 / 7,816 | 0 / 6,617 |
| P3: reads see prefixes of one order | 0 / 12,142 | 0 / 8,541 | 0 / 680 | 0 / 19,235 | 0 / 14,971 | 0 / 12,794 |
| P3: a client sees its commit at any node, from any address | 0 / 4,938 | **1,060** / 7,061 | 0 / 1,081 | 0 / 7,965 | **1** / 5,889 | 0 / 5,002 |
| A strict read is current, and an unmarked one at most a lease old | 0 / 12,064 | 0 / 8,503 | 0 / 680 | 0 / 18,698 | 0 / 14,538 | 0 / 12,371 |
| P4: a direct client of a healthy site gets each answer within 3 s, plus `lock_timeout` | 0 / 34,068 | 0 / 64,758 | 0 / 6,430 | 0 / 59,418 | 0 / 46,439 | 0 / 39,907 |
| P5: a cut-off site commits nothing, and marks its reads | 0 / 4 | 0 / 88 |  | 0 / 67 | 0 / 50 | 0 / 48 |
| Holders that commit never overlap | 0 / 16,498 | 0 / 4,220 | **251** / 3,440 | 0 / 25,723 | 0 / 19,820 | 0 / 16,489 |
| Without a fault, no holders overlap | 0 / 5,385 | 0 / 983 | **1,289** / 4,799 | 0 / 8,847 | 0 / 6,151 | 0 / 5,106 |
| A locked row is current until COMMIT | 0 / 16,498 | 0 / 4,220 | **68** / 3,440 | 0 / 25,723 | 0 / 19,820 | 0 / 16,489 |
| A holder has no conflict on its own rows | 0 / 11,345 | 0 / 2,903 | 0 / 3,051 | 0 / 17,740 | 0 / 13,688 | 0 / 11,450 |
| A lock ends within its stated time, plus 1 to 1.5 s | 0 / 4 | 0 / 2 |  | 0 / 8 | 0 / 8 | 0 / 8 |
| A former holder cannot commit | 0 / 4 | 0 / 2 |  | 0 / 8 | 0 / 8 | 0 / 8 |
| No lock remains after the load | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 1 |
| `SKIP LOCKED` allocates a job once | 0 / 9,926 | 0 / 17,604 | 0 / 1,979 | 0 / 15,580 | 0 / 12,079 | 0 / 9,876 |
| `SKIP LOCKED` fills its LIMIT from a long queue | 0 / 4,994 | 0 / 10,260 | 0 / 1,016 | 0 / 7,697 | 0 / 5,962 | 0 / 4,884 |
| Escrow keeps its sum and its bounds | 0 / 2,762 | 0 / 5,499 | 0 / 626 | 0 / 4,486 | 0 / 3,383 | 0 / 2,882 |
| Sequence values are unique | 0 / 25,255 | 0 / 45,971 | 0 / 4,964 | 0 / 40,142 | 0 / 30,650 | 0 / 25,900 |
| A request id commits at most once | 0 / 14,338 | 0 / 26,718 | 0 / 2,892 | 0 / 23,130 | 0 / 17,837 | 0 / 15,121 |
| OD001 and OD002 are true | 0 / 1,131 | 0 / 321 | 0 / 239 | 0 / 1,766 | 0 / 1,374 | 0 / 1,207 |
| OD001 has the committed result |  |  |  | 0 / 574 | 0 / 454 | 0 / 390 |
| An answer without a write bars the attempts that have begun | 0 / 2,056 | 0 / 543 | 0 / 460 | 0 / 3,260 | 0 / 2,565 | 0 / 2,013 |
| Each 40003 has an id | 0 / 15 | 0 / 9 |  | 0 / 60 | 0 / 51 | 0 / 57 |
| An own id's resolution is true and final | 0 / 2,046 | 0 / 5,642 | 0 / 410 | 0 / 3,136 | 0 / 2,456 | 0 / 2,128 |
| A generated id's resolution is true and final | 0 / 20 | 0 / 12 |  | 0 / 62 | **2** / 48 | 0 / 58 |
| Only documented errors occur | 0 / 34,068 | **4** / 64,758 | 0 / 6,430 | 0 / 59,418 | 0 / 46,439 | 0 / 39,907 |

The 1,060 missed commits of run 2 all precede the finalization, when a client's address was still part of its identity. After it there were none in
1,041 reads, and the check now starts there. The locks of a dead, paused or cut-off site ended after 3.0 to 4.0 s.

The checker can fail: beside run 3, it detected each of 22 deliberate corruptions of the record in runs 4 to 6. In runs 1 to 3 it detected 21, 18 and 18. The
others found no event to corrupt, or in run 2 corrupted one from before the finalization.

## Finds

All but the last need no fault. Each fix was checked again on a running cluster.

| | Find | State |
| --- | --- | --- |
| 1 | A message that ends in COMMIT sent unreserved rows once its results passed 128 KiB | Fixed |
| 2 | A `SKIP LOCKED` cursor, fetch size or loop locked the whole queue, and got 54000 above 20,000 jobs | Fixed |
| 3 | A row lock from a cursor WITH HOLD outlived its connection | Fixed |
| 4 | A streaming query or a running COPY counted as idle, and lost its locks | Fixed |
| 5 | `SKIP LOCKED` in a lazy cursor or a re-execution gave XX000 | Fixed |
| 6 | With `wait`, a function locked its written rows last, so 33 of 34 competitors with the same lock order got 40P01 | Fixed |
| 7 | A `SKIP LOCKED` that could not restart skipped a changed row that nobody held | Fixed |
| 8 | Of 16 simultaneous claims of 5,000 rows, 8 or 9 had no answer after 25 s. With 50, the site lost its lease | Fixed: 3.5 s for 16 |
| 9 | [A new job aborts a short batch](../bugs/new-job-aborts-short-batch.md). One worker with LIMIT 100 paid 170 of 200 jobs more than once; ad6e011f and PostgreSQL paid none twice | **Open** |
| 10 | With `wait`, a routine that raised 55000 or 42501 for the old version of a locked row did not wait | Fixed |
| 11 | Queued large claims ignored `lock_timeout`: 18 of 190 had no answer after 60 s | Fixed for that case. **One of 100 claims of 9,000 rows still ran for 60 s**, in a single run, for an unknown reason |
| 12 | A generated id resolved as `committed` for a sale that replay had turned into "sold out": 12 of 12 such sales | Fixed: 0 of 12 |

## Other checks

- About 49,000 random concurrent transactions were repeated serially on PostgreSQL 15, with no different result. They used all three modes, savepoints, exception
  handlers, cursors, COPY, triggers and foreign keys, beside cancellations or DDL. 11,220 of them ran in a mixed cluster before its finalization.
- After each step of about 3,900 random transactions, another session compared the locked rows with PostgreSQL's. Apart from find 5, a trigger of COPY took no lock for
  its UPDATE with `wait`; that fix was not checked again. PostgreSQL also locks the join partner of a skipped row, and evaluates its volatile columns. Ordo can keep
  a statement's partial locks for a moment after its timeout, and two `SKIP LOCKED` subqueries on the same rows can lock one row too many.
- No fault was found in interrupted waits and commits, DDL beside holders, 1,500 waiters, write skew through exhausted scans, escrow columns behind casts, sequence
  ranges across retries, ids across a finalization, or locks after a restore, a removal and a forced recovery.

## Not resolved or not tested

- With a heap of 256 MB and `off`, 100 claims of 15,000 rows stalled their site for over 60 s. That is one run, at c19b0400, without a comparison with ad6e011f.
- An exhausted `SKIP LOCKED` join over 15,000 rows aborts for a new row that does not match.
- No row was corrupted, so the row checksums were checked only for false alarms. The expiry of request ids, clock steps, and holders on overloaded links were not tested.
