# Partial replay by value traces, and parallel replay for the rest

## Problem

A checkout function with one hot row cost the apply thread 122 to 192 µs, against 25 certified, because one changed row ran all of its statements again.
For 40,000 checkouts a second, that thread may spend about 15 µs. The floor is about 25 probes of the index of recent writes and 23 puts, at 0.15 µs each,
and one row patch: about 8 µs.

All figures are from a shared 32-core machine with a load average of 10 to 140, on nine cores at a raised priority. Most are single runs.

## Options

Only the last was built. The others' costs are estimates.

| Design | Covers | Why not |
| --- | --- | --- |
| A check and a delta for each guarded increment | Counters whose value stays in the row | Not a seat number from the counter, nor SELECT then UPDATE |
| Run the routine again, and memoize its inner statements | Every shape | The interpreter, the write buffer and the affected statements remain: about 30 µs more than certification |
| **Trace values at the origin, and evaluate the affected dataflow under guards** | Every shape whose decisions stay the same | |

A traced value is a wrapper in the slot itself, so operators that only copy slots needed no change. `Scalar.evaluate` unwraps it with a guard, and a read that
the trace does not claim pins its whole row. So unknown code costs a full replay, not a wrong answer. Replay evaluates the encoded trace on row bytes, with the
executor's own function bodies and no catalog or plan. Tracing every column would carry the price through all tickets and the payment, so only columns that the
site has lately updated are followed, and the rest share one digest.

## Results

`ApplyBenchmark` at `a8311cab`, second round, in µs on the apply thread, with nearly every checkout in conflict:

| Shape of `Checkouts` | Apply | Partial | Compressed bytes |
| --- | --- | --- | --- |
| `NUMBERED`: the counter is part of a unique key | 15.0 | 100% | 613 |
| `PRICED`: tickets, payment and result depend on it | 16.7 | 100% | 816 |
| `SEQUENCED`: a district's next number is a key | 13.1 | 100% | 576 |
| `TOTALED`: triggers sum it, and audit that row as JSON | 23.4 | 100% | 760 |
| A block of client statements | 21.0 | 87% | 812 |
| `BRANCHED`: full replay | 54.4 | 6% | 729 |

- On one running site, the function costs that thread 17 µs with 88% in conflict, and 12 µs without conflicts. The block costs 31 and 23 µs.
- On three sites, 98% of the replays were partial. The thread took 36 µs a checkout at 5,000/s (p99 86 ms, steal 0.10 cores), which includes its wake-ups and the
  answers to clients, and 18 µs at 12,000/s. There the nine cores were nearly full, and the p99 was 3.7 s. One site sustained 20,000/s at 14.9 µs, with a p99 of 1.5 s.
  It did not carry 40,000/s, nor 20,000 blocks a second, since it also executed all of them first.
- Encoding the trace takes the origin about 4 µs of 60. The cost of recording it was not measured apart.

Three smaller changes were not measured by themselves. In profiles before them, prefetching all reads of a checkout that is then only patched took 5 µs;
the wake-ups for comparing the rows of small groups took half of the prefetch threads' time; and the planning ledger's keys took several percent of a full replay.

## Parallel replay

Workers replay the chain of each hot row ahead, and the apply thread validates their inputs. Unlike [the first attempt](parallel-replay.md), it waits for them,
starts only when it lags by 3 ms, and repeats their budget charges. One recorded log of `BRANCHED`, on Zipf-distributed rows, was applied alternately, with equal digests.
In µs a checkout:

| Window | Workers | Wall time | Apply thread's CPU | Workers' CPU |
| --- | --- | --- | --- | --- |
| 500 | 0 | 81, 73, 67 | 79, 70, 65 | |
| | 3 | 62, 52, 67, 74 | 35, 34, 36, 35 | 94, 93, 101, 97 |
| 100 | 0 | 69, 76, 75, 73, 71, 71 | 68 to 73 | |
| | 3 | 83, 69, 91, 94, 81, 66, 70 | 32 to 38 | 90 to 107 |

It halves the serial CPU time for 80% more in all. Without idle cores, it gains about a tenth of the wall time on a long backlog, and loses as much on a short one.

With idle cores it gains. `ff408d97` ran alternately without and with workers, as three sites and their generator on an idle machine of 32 cores. These are two phases of
`measure-local-cluster.sh replay`, each 6 s at 20,000/s without reads:

| | No workers | Four workers |
| --- | --- | --- |
| Full replay: commits/s | 7,542, 8,323, 5,331 | 8,989, 11,455, 11,677 |
| Cores of all sites | 13.7, 12.2, 13.1 | 22.3, 23.0, 23.5 |
| Steal, cores | 0.15, 0.01, 0.03 | 0.34, 0.45, 0.03 |
| Partial replay: p99, ms | 108, 124, 80 | 346, 81, 83 |
| Steal, cores | 5.1, 4.7, 0.1 | 7.6, 0.1, 1.2 |

The median rises by half, for three more cores at each site. It stays on, because it starts only where the alternative is a saturated thread. Partial replay is
better in both respects, and comes first.

## The oracle

2,000 generated schemas, with 89,428 partial and 5,678 parallel replays, showed no difference from serial execution. Two of them had no replay at all.
Of 40 schemas, this many failed with a planted bug:

| Omitted | Failures |
| --- | --- |
| The guard of an operation; the digest of guarded columns | 39; 37 |
| A new key's check of existence; of distinctness | 18; 12 |
| The guard of a received result; of a PL/pgSQL value; of equal index entries | 26; 12; 6 |
| A range's row count; the validation of a parallel replay | 32; 35 |
| The guard after a caught error | 0, and 13 with a new template |
| The flag of an untraced read | 0; `PartialReplayTest` now catches it |

## What failed

- Keys from the counter always fell back at first. The competitor has inserted the very key that the origin had read as absent, so the trace must account for that read too.
- Partitioning by the first recently conflicted read put 29% of the commits into the chain of a customer that had collided once. By the hottest read it is 2%.
- `(isUnique ? value : key).writeSuffix(...)` on two new objects gave impossible null pointer exceptions under JDK 25.0.3. The cause is inferred to be C2's
  `ReduceAllocationMerges`, which sites now turn off. [A probe of a dozen lines](../bugs/offline-commands-keep-faulty-jit-pass.md) has since reproduced it.
- Larger messages made a restarted site need 15 s instead of under 12 to catch up during an overload. Over twelve message sizes it took 7 to 15 s with 12% of
  headroom, and 7 to 12 s with 16%.
- A latency peak after the onset of an overload grew to 2 s when windows grew by 1.6 instead of 2, presumably because the overload ended first. Counting the
  site's own apply queue lowered it from 507 to 457 ms.
