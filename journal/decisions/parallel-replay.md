# One apply thread, or parallel replay

## Problem

Every site applies every transaction on one thread, which takes 6 to 9 µs for each. At 100,000/s that is most of a core,
so the thread limits capacity and catch-up. [replay.md](replay.md) bounded the gain of parallel replay at 30%, without
building it.

## The design

It is commit c325286, behind `engine.replay_threads`; c1d53c2 removes it again.

Each group of stable entries is partitioned by the first contended row that a transaction reads. A worker replays its
partition in order, on the published snapshot plus its own writes, and records the values that it read. The apply thread
does not wait. It certifies as before, and where it would replay, it takes a worker's result if there is one and all those
values are still current. So speculation cannot change a decision, and sites with different settings agree.

Rejected without building:

- **Speculating at optimistic delivery**, 50 ms earlier. After one wrong guess, every later result for that row is wrong
  until the row is idle, unless all entries in flight are speculated again. A group of stable entries starts from the
  true state.
- **Parallel writes.** The overlay has one writer, and the digest and the snapshots need the order.

## Measurements

Nine virtual machines, `storm`, with and without two workers in alternating phases of 7 s. Means over the sites.

| Offered | Workers | Apply thread, cores | Workers, cores | Commits/s |
| --- | --- | --- | --- | --- |
| 70,000/s | 0 | 0.54, 0.57 | | 62,300, 60,800 |
| | 2 | 0.50, 0.50 | 0.41, 0.40 | 61,300, 66,600 |
| 80,000/s, a later commit | 0 | 0.55, 0.55, 0.54 | | 77,400, 75,900, 76,100 |
| | 2 | 0.49, 0.47, 0.49 | 0.49, 0.44, 0.49 | 77,100, 72,200, 78,600 |

`ApplyBenchmark` on a busy 32-core machine, with groups of 1,000 transactions as during a catch-up; µs on the apply thread:

| Workload | No workers | 3 workers |
| --- | --- | --- |
| `storm` | 7.5, 9.4, 10.7 | 8.4, 8.8, 11.6 |
| `function` | 11.2, 12.6, 12.3 | 8.9, 13.8, 12.4 |

## Decision

One apply thread. Parallel replay takes a tenth off that thread, and spends eight times as much on others, on machines
that are short of CPU. Throughput did not change beyond the noise. We did not count how many results came in time.

In the profile, executing SQL is a fifth to a quarter of the apply thread. About half is cache misses: on the decoded
messages, the overlay's index and the index of recent writes. Workers remove none of those, and their results are one more
thing to fetch from another core. Expensive functions on many different contended rows would gain more, but no workload
here has them, so there is no switch.

What helped instead was to let that thread run: see [packets-and-wake-ups.md](packets-and-wake-ups.md#near-capacity).
