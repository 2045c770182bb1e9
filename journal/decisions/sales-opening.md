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

## Wrong guesses

- Vendure's failures were expected at its `FOR UPDATE`. All six were in `addItemToOrder`, which reads the stock without a lock.
- The holders that an overload's onset refused did stem from the size of lock requests. Counting each as 256 bytes of the window removed all of those refusals, with no other change.
- A budget of 5 ms for a batch's condition disabled all yielding, because planning first charges 10 ms.
- At first a hold's insertion into `holds` was tested against each release job's batch, which took a tenth of the apply thread.
