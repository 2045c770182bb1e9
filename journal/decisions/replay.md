# Replay: committing the transactions that fail certification

## The problem

Certification commits a row once per commit latency. On 9 machines with the delay matrix, `storm` at 20,000/s committed
2,413/s with replay off (2,204/s at the tag `baseline`, 8 of 9 generators reporting). The sequencer's site took 1,050 of
them, and the farthest 77. Every site must execute a replay, on its one apply thread, so the budget for 100,000
transactions/s is 10 µs each.

## The design, and what each part gains

A message holds one step for each statement: its reads, its writes, and what is needed to execute it again. Only steps
whose reads changed are executed again, plus those that read a key that such a step wrote in either execution. A
statement that cannot be replayed therefore costs its transaction nothing unless its own reads change.

`ApplyBenchmark` (in the engine's tests) runs one site on one thread with RocksDB, at 100,000 transactions/s of virtual
time with 120 ms in flight. A transaction updates one of 300 rows and inserts a row with an index entry; `function` does
both in one PL/pgSQL call. We removed one part at a time with a temporary patch. Figures are µs on the apply thread, for
three alternating runs on a busy 32-core machine; runs of one variant differ by up to 30%.

| Variant | Apply, µs | Bytes a transaction |
| --- | --- | --- |
| As built | 7.4, 9.1, 9.7 | 303 |
| Every statement executed again | 16.8, 18.1, 18.7 | |
| Replay costing nothing (the origin's writes applied; wrong, a bound) | 4.9, 6.4, 7.1 | |
| Decoding again on the apply thread, to avoid cache misses on 120 ms old objects | 7.7, 9.5, 10.2 | |
| A pass over the entry first, to overlap those misses | 6.6, 9.8, 9.9 | |
| No LZ4 (one run) | 10.0 | 558 |
| No statement dictionary (one run) | 10.6 | 319 |
| `function`, as built | 11.0, 11.4, 11.7 | 299 |
| `function`, without prefetch | 15.1, 15.5, 16.7 | |
| `function`, replay costing nothing (one run) | 6.4 | |

- Replaying only the changed statements halves the cost.
- A fifth of the profile is cache misses on decoded messages, but neither attempt on them gained anything. Both are gone.
- LZ4 removes the second copy of each parameter, which is also in the written row.
- The dictionary gains only 16 bytes here, because a batch holds 11 transactions and LZ4 shares their text. At the peak a
  batch holds 2, where we expect about 100 bytes; we did not measure that.
- Prefetch saves 4 µs of the apply thread for 4 µs of another. Our first plan was to prefetch every read. But the store's
  index of recent writes certifies nearly all of them without a read, so that would have added reads at 8 of 9 sites.
  It now loads only the other reads of a statement that touches a recently conflicted row, and those of old snapshots.

## Parallel replay: the bound

It was built later, and lost: see [parallel-replay.md](parallel-replay.md).

Executing SQL is 18% of the apply thread's profile in `storm`, and all of replay 27%. Inserting into the overlay is 33 to
42%. With replay costing nothing, a transaction still takes 6.1 µs of 8.7. That is the most that parallel replay could
gain, before the cost of partitioning by key and of handing work over, and it gains nothing on a single row. On the
cluster at 50,000/s the apply thread used 0.42 of a core, while the machines, shared with the generators, used 6 of 8.
At 100,000/s offered they were saturated and the apply thread still used 0.44. So we stopped at the bound. If the apply
thread becomes the limit, the overlay's insert is the larger share.

## On the cluster

9 machines of 8 cores, each also running its generator; the delay matrix; 20,000 reads/s; 15 to 20 s a run. The p99 of
all runs on two sets of machines, over several commits, is given in order. The target was 150 ms, and the machines'
noise is as large as the miss: 124 ms of it is network delay.

| Workload | Replay off | Replay on: failures; aborts | p99, ms |
| --- | --- | --- | --- |
| `peak`, 20,000/s | 12% fail; `sell_inventory` commits 1,548 of 3,976/s | none; 0.01% | 147, 157, 166 |
| `storm`, 20,000/s | 91% fail | none; none | 161, 152 |
| `rebook`, 20,000/s | | none; none | 168, 149 |
| One row, 5,000/s | | none; none | 140, 135, 134 |
| `storm`, 50,000/s, no reads | | 0.13% refused, then none (8 generators reporting); none | 257, 229 |
| `storm`, 100,000/s, no reads | | not reached: 46,800/s at the 6 sites whose generators finished | |

Earlier runs of `peak`, `storm` and `rebook` had 0.4 to 2.4% of needless 53000 refusals; see
[flow-control.md](flow-control.md).

The workload's checks passed at all nine sites on two of the three data sets, with 2.1 and 6.8 million acknowledged
bookings. On the third we gave the machines up before the check finished. One earlier check of the second failed because
we had started a run beside it; it reads each table in a transaction of its own, and it passed once the load had stopped.

## What the tests found

- The oracle (`engine.replay_oracle`) executes certified transactions again and halts on a different write set. It is
  off by default, because it costs about as much as the "every statement" row above.
- A budget must not depend on a cache. Counting the bytes of unrecorded reads made it depend on whether the catalog was
  cached, so sites could decide differently.
- The result digest does not cover notices or `currval`. Statements whose client has seen either are not replayed.
- A sequence value that was captured before `setval` must not be reused after it.
- A DO block that skips its `CREATE ROLE` changes no catalog, so its password went into the log as replayable text.
