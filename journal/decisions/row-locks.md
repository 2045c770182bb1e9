# Row locks

## Problem

A locking clause took no lock. Certification kept the rows right, but two sessions could both call a payment gateway before one failed at COMMIT:
100 of 120 orders were charged twice. `SKIP LOCKED` certified only the returned rows, so 19 of 100 trips ended with a free seat and a waiting customer.

## Decisions

| Question | Chosen | Rejected, by argument alone |
| --- | --- | --- |
| When to reserve | An attempt only collects its rows. One message reserves them, and the statement runs again | A request for each row as it is reached: a commit latency for each row, on a blocked worker |
| A request for several rows | It takes them in execution order, and waits in one queue, as in PostgreSQL | All or nothing, queued everywhere: the holder of the first row would deadlock when it asks for the second |
| Which rows `SKIP LOCKED` gets | The origin sends candidates, and the order takes the first free, unchanged ones | Running the query at the position: SQL on the apply thread, only for the replayable subset, and without the transaction's writes |
| A million rows | A lock on the table. Each request holds an intention there, which TRUNCATE needs too | Refusing, which would break large updates with `wait` |
| Locks of UPDATE and DELETE | Derived from the write set, which covers cascades, triggers and upserts | A call in each operator |
| A competitor's failure | The order decides it | The local lock table, which lags behind an acknowledged rollback at another site |
| A contended autocommit statement with `fail` | A barrier, then the local table | A reservation, which would make all other statements on a hot row fail or reserve in turn |
| A site that leaves the view | It keeps its row locks for 3 s | Releasing at once: a pause of a second would hand out rows in the middle of payments |
| Foreign key checks | No lock | `FOR KEY SHARE`: every child of a locked parent would fail |
| A scan that reaches its LIMIT | Only its rows are certified | Certifying its prefix: each released seat would abort all checkouts of its train |

## Measurements

Single runs on three local sites with the rail delays, on a machine that others kept busy (load average 40 to 110 on 32 cores). Steal was not recorded. The figures
under "Before" are from earlier runs of 0.3.0.

| Load | Before | After |
| --- | --- | --- |
| Orders charged twice | 100 of 120 | 0 of 120; 0 of 160 with `wait` |
| Holds that an expiry job took from their payers | 20 of 20 | 0 |
| Trips with a free seat and a waiting customer | 19 of 100 | 0 |
| Failed checkouts while 48 clients sell out 650 seats | 24% | 0 of 325 |
| `FOR UPDATE` on one row, 16 clients, `wait` | 88% failed | None failed, 16 sales/s |
| A relative update in a block, the same | | 15.6 sales/s, because it now queues |
| `SKIP LOCKED`, the same | | 131 sales/s, median 113 ms |
| `opening`, 900 updates/s: payments without a confirmation | 61 | 0 |
| The same: failures | 201 | 108: 4 holds and 104 payments; see below |
| Locking a million rows | | 1.1 s; `SKIP LOCKED` is refused after 0.1 s |

`LockTableBenchmark` gives 4.3 to 5.3 µs of the apply thread to acquire and release three rows beside 40,000 other holders, without the store's put and delete. That is a tenth
of the thread at 20,000 transactions a second. With the tests' in-memory store and the hash of `ByteBuffer` it was 14 to 26 µs; the two causes were not measured apart.

## The failures that remain in `opening`

A [later entry](sales-opening.md) treats these failures, and the holders that the onset of an overload refused.

Runs of 20 s on three local sites at 900 updates/s, with a load average of 76 to 166 and steal below 0.8%. The builds also logged each error.

| `ordo.row_locks` | `hold_seats` | `pay_hold` | `release_holds` | Charged without a confirmation |
| --- | --- | --- | --- | --- |
| `fail`, three runs | 8, 7, 6 | 67, 50, 44 | 0 | 0 |
| `wait`, one run | 3 | 116 | 0 | 34 |

- **`pay_hold` with `fail`.** All 161 got 40001 at `FOR UPDATE`, before the charge. Only the release job locks another client's hold, and only an expired one. PostgreSQL
  waits there, and the workload counts a hold that was released meanwhile as a refusal. This is what `fail` means, so nothing was changed.
- **`hold_seats`.** A customer gets a train's last seats, fewer than requested, and a release frees another seat before the commit. In the last two runs, the row at which replay
  aborted was compared with the rows of the origin's scan: in all 13 the scan was exhausted, and the row was a new, free match. Certifying the rest of the range requires that abort.
  The guess had been a defect: replay is not told of the rows that the order passed over in a statement's third or later grant. Nine exhausted scans had such rows, and none failed for them.
- **`pay_hold` with `wait`.** None gets 40001, but all 116 miss the generator's deadline of 5 s. `UPDATE trains SET sold = sold + ?` then locks its row, which serves one
  transaction in each commit latency, and the hottest train gets more payments. The generator closed 33 connections in that statement and one in COMMIT. So `wait` is no remedy here, unless the counter is an escrow column, which was not run.

## Overload

Admission control refused a holder at its first write or its commit, after the charge. It also did not count or shed lock requests, and each request that timed out in the queue added a release, which
was repeated until it was applied. So under overload, commits stopped altogether.

A transaction is now admitted with its first lock request, which is counted and shed like a commit. A rejected request needs no release. A holder's commit is not shed, and overtakes the site's queue.
These parts were not measured apart. Rejected by argument: sending holders' commits outside the window, which has no bound and endangers the leases; and a low priority for lock requests, which updates without locks would starve.

The load of `RowLockOverloadTest`, for 18 s of virtual time at a capacity of 500 payments/s:

| Payments/s, time in the gateway | Committed before | After | Holders refused before | After |
| --- | --- | --- | --- | --- |
| 750, 300 ms | 2,741 | 8,612 | 5,717 | 0 |
| 1,500, none | 826 | 8,879 | 4,125 | 0 |
| 1,500, 300 ms | 1,102 | 8,334 | 4,626 | 300 |
| 1,500, 2 s | 679 | 9,254 | 5,218 | 0 |

All 300 were refused in the fourth second, in which new statements also got 57P03. The likely cause is that the initial window holds too many of these small messages, so that the leases expire once.

In one run of `opening` for 25 s on three local sites with links of 1 Mbit/s, 4,444 transactions got 53000, among them 1,009 payments. None of those had been charged.

## The checks can fail

Granting `FOR NO KEY UPDATE` beside other holders failed 14 of 20 simulation seeds with `LockExclusion`. Letting writers ignore locks failed 9 of 20 with
`LockedRowIsUnchanged`. With `ordo.row_locks = off` for its user, the history checker found 6 `LOCK_EXCLUSION` and 19 `LOCKED_ROW_CHANGE` in 8 s.

## Wrong guesses

- A client that has sent COMMIT can still receive rows before it, when the output buffer fills. Those rows are now reserved first.
- Locking all rows of a cursor when it opens made one `SKIP LOCKED` worker with a fetch size take the whole queue.
- Replay alone cannot excuse a skipped row, since a transaction with a cursor is not replayed. The certified range now has gaps for those rows.
- Appending the locks of a statement's writes after those of its clauses deadlocked 33 of 34 clients that all used one order.
- Large scans all offered the same candidates, so about two succeeded in each round. Of 50 scans for 5,000 rows, over 40 had no answer after a minute. They now take turns at their site.
- A re-execution that reserved further rows blocked its thread, which hung the simulation. It now uses only the rows that it holds.

## Not done

- With `wait`, autocommit updates of a hot row reserve it once they find it locked, and so can keep each other queueing.
- An overloaded site can still refuse the holder of an advisory lock.
