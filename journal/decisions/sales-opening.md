# Sell-outs, short batches and lock queues

## Problem

At 1,500 updates/s of `opening`, 0.2% of the holds and 3% of the payments failed ([baseline](../measurements/checkout-and-opening-baseline.md)).
Five advisory locks took five commit latencies, and waiters that were bound to fail reduced a queue to 0.4 sales/s. Vendure completed 14 of 20 checkouts with `wait`.

## Roofline

A locking transaction needs two commit latencies, about 230 ms. At 30,000 updates/s the apply thread has 33 µs for each. The hottest route then locks 7,300 seats
a second for 145 ms each, which is more than a train has. So an origin's view of that train is always outdated, and many claims must end empty.

## Decisions

| Question | Chosen | Rejected, by argument alone |
| --- | --- | --- |
| How a claim ends in one round | After its grant, it skips each match that another transaction has held during the statement, as PostgreSQL does | Running the scan at the position: 650 rows on the apply thread for each claim |
| The size of a request | One byte for each adjacent candidate, decoded only as far as the choice goes | A share of the rows for each site, which would ignore ORDER BY |
| How many candidates | The statement's recent maximum, which halves every 2 s | The earlier decay with each grant, which forgot a hot train after a few cold ones |
| A new match of a short batch | The commit that adds it is submitted again, after the batch | See below |
| Several advisory locks | All are sent at once, each on the condition that its predecessor is granted | Unconditional requests, which would hold later locks during a wait, and so deadlock |
| A waiter that is bound to fail | It checks its earlier results whenever the lock changes its holder | A check on the apply thread, which would need the waiter's read set |
| An ORM's plain read of a hot row, with `wait` | A weak shared lock, only on contended rows that are returned whole | Shared locks on all reads, which add deadlocks; exclusive ones, with which readers keep each other queueing |
| `updated_at` | `escrow = overwrite`: the value is uncertified, and the last write wins | The maximum of the written values, which would fit only timestamps and forbid a correction |
| A hot counter with `wait` | It queues, unless it is an escrow column | Sharing the lock among relative updates, which breaks `UPDATE` followed by `SELECT` of the counter |

## Why a short batch needs the producer to yield

Suppose that the producer's commit is acknowledged while the worker is open. A reader can then see the new job without the worker's writes, so the producer precedes the worker.
The worker has not seen the job, so it precedes the producer. Reads are local and unrecorded, so no site can exclude that reader. Hence the worker aborts, or the producer is delayed.

Delaying every producer would put the work of an outbox relay into each sale's latency. So only those yield that have chosen `wait`, or that use `SKIP LOCKED` themselves.
Claims of one statement do not yield to each other. The origin submits the commit again, so the state machine keeps no commit, and each attempt is certified as usual.

## Measurements

Nine sites with the defaults and their generator shared an idle machine of 32 cores. Each run of 25 s began on a new cluster, beside 5,000 reads/s. All checks passed.
The machine was near its limit even at 1,500/s (23 to 27 cores), because each site's JIT compiler took 0.9 to 1.7 cores. Latencies are in ms.

| `opening` | `cc88ac5e`, 1,500/s | `2a0eafc8`, 1,500/s | `2a0eafc8`, then 6,000/s |
| --- | --- | --- | --- |
| Holds | 21,700 | 21,800 | 87,000 |
| Aborted holds | 156, 59, 68 | 0, 5, 1 | 312, 288, 466 |
| Aborted payments | 612, 330, 312 | 1, 0, 0 | 5, 6, 5 |
| Updates refused with 53000 | 0 | 0 | 7,060, 524, 1 |
| p99 of a customer's hold, over all trains | 3,805, 670, 640 | 758, 460, 428 | inf, 2,720, 2,179 |
| p99 of one of its transactions | | 711, 435, 390 | 2,092, 1,532, 1,357 |
| p99 of a payment | inf | 590, 379, 340 | inf, 1,909, 1,398 |
| Apply thread, cores | 0.15, 0.15, 0.14 | 0.14, 0.17, 0.13 | 0.20, 0.21, 0.22 |
| Steal, cores | 1.75, 0.14, 0.03 | 1.75, 0.02, 0.06 | 0.05, 0.01, 0.08 |

No update failed in the first two seconds after the step, in any of these runs. **The payments' gain is the benchmark's:** its query now omits an expired hold, which only the release job locks.
That raised the refused payments from about 800 to about 1,300. The holds' gain is the system's. Its parts, and the paged lock table, were not measured apart.

At 6,000/s, the release job slowed down to a median of about 2 s. Its short batches sent a range for each hold that other jobs had locked, which probably fed back into their number.
An index range is now certified against new entries only, which needs no gaps. That change alone gave the following, in runs of 23 s at 6,000/s with 83,000 holds, beside 500 reads/s:

| | `95f37ba5` | `1ac8db27` |
| --- | --- | --- |
| Steal, cores | 7.6, 0.01, 6.3 | 6.2, 0.02, 0.01 |
| Failed holds | 47,745, 305, 23,678 | 17,043, 98, 206 |
| p99 of a hold's transaction | 8,331, 833, 6,517 | 6,091, 560, 1,267 |
| Median of the release job | inf, 631, inf | inf, 394, 777 |
| Apply thread, cores | not recorded, 0.28, 0.14 | 0.19, 0.24, 0.27 |

Both builds collapsed in the runs with steal. Only one run of the earlier build had none, so the gain is not established. The reads' p99 rose with the updates', which points to a lack of CPU.

These are single runs on three sites, on a busy machine:

| Load | Before | After |
| --- | --- | --- |
| Count, take an advisory lock, count again | 0.4 sales/s | 6.9 |
| A checkout with five advisory locks | 6 commit latencies | 132 ms, which is 2 |
| Vendure with `wait` | 14 of 20 in 9 s | 20 of 20, twice, in 35 and 17 s |
| Lock, add and save with `updated_at`, 100 clients | 3,867 of 3,868 failed | 0 of 2,648; 518 sales/s |
| Jobs done twice, from producers with `fail` and with `wait` | 164 of 195; producers' median 80 ms | 0 of 186; 270 ms |
| 100 claims of 9,000 rows | 14 granted in 32 s | 28 in 19 s, which filled the lock table. The site entered `catching_up` twice |

With `wait` and an escrow counter, 2 of 21,700 holds and no payment failed at 1,500/s. A payment then takes three commit latencies (median 366 ms).

A claim that keeps losing its candidates repeated up to 100 rounds without a timeout, and now honors `lock_timeout`. That may explain the one claim that an earlier check saw run for 60 s, which did not recur.

## The scan that finds no seat

On nine machines, `opening` spent 60% of the client threads in the scans of `SKIP LOCKED`. A scan that ran out of rows read its range a second time, only to record it in the read set.
The first scan now keeps its matches and their row indexes, from which `ScanMatches` records the same ranges. It falls back for an index, a reverse scan, own writes in the range, and large rows.

A block with one such query on a sold-out train of 650 rows took the client threads 584 µs before and 300 µs after, in one run each on cores of their own. About 130 µs of that are its three round trips.
What remains is 260 ns a row: two fifths in the store's cursors, a quarter in the condition, and a fifth in decoding. In a healthy run, these scans are a quarter of the client threads and no other item exceeds a tenth.

| Rejected, by estimate | Reason |
| --- | --- |
| Evaluating the condition on the cursor's buffers | About a third of the scan, or 4% of a site, for a second scan loop |
| Remembering that a range has no match | Validating it needs a change log for the range, and hot trains change all the time |
| Fewer spare candidates for a cold train | About 4% of a site. A hot train that has just opened looks cold, and its claims would take two rounds |

The smallest heap, which bounds the lock table, was read from the store for each entry with a request. That was 3 to 4% of the apply thread, and is now cached.

## Not done

- The full rate was not run. At 6,000/s the apply thread spent 35 to 45 µs on an update, and 0.12 to 0.25% of the holds failed in the runs without steal.
- A release that has yielded for 1.2 s commits, and aborts the short batches. That accounted for the aborts of an instrumented run at 3,500/s. Later batches do not yet queue behind it.
- About 0.8% of the claims take a second round, mostly for a seat that was freed during the first. The release job has two locking statements, and so takes three commit latencies.
- A session-level advisory lock, one inside a routine, and the fetch of a locking cursor still wait on a worker thread.

## Wrong guesses

- Vendure's failures were expected at its `FOR UPDATE`. All six were in `addItemToOrder`, which reads the stock without a lock.
- The holders that an overload's onset refused did stem from the size of lock requests. Counting each as 256 bytes of the window removed all of those refusals, with no other change.
- A budget of 5 ms for a batch's condition disabled all yielding, because planning first charges 10 ms.
- At first a hold's insertion into `holds` was tested against each release job's batch, which took a tenth of the apply thread.
