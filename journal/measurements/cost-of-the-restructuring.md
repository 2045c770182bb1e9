# The CPU cost of the restructuring

The restructuring for 0.4.0 had to make a point read cheaper. On a running cluster, **a read costs the same as in 0.3.0** (`ad6e011f`), and
**an update of `peak` costs 10 to 16% more**. A checkout's rise of 9% lies within the range of 0.3.0's runs. Nothing was changed in response.

## Method

```sh
git worktree add ../old ad6e011f
script=$PWD/bench/scripts/measure-local-cluster.sh
for run in 1 2 3; do (cd ../old && "$script" cpu); "$script" cpu; done   # Then the same with `update`.
```

Each run starts three new sites with the default settings and delays, loads `--scale 0.1`, and ends with `ordo bench check`. Both builds get the
new build's generator. Each table is from one otherwise idle virtual machine of 32 cores (AMD EPYC), where the builds alternated. The new build came from a
checkout without git history, so it lacked the bundled evaluator of 0.3.0, which a new cluster does not use.

Figures are µs of user and system time from `/proc/PID/stat`, summed over the three sites, for each offered request. They include all background threads.
These are all the runs. Every check passed, and no request failed. The point read is `pgbench` with 8 connections to one site, which does not check the values.

## Reads, updates and checkouts

Warm-ups took 5 to 14 s, and measurements 5 to 9 s.

| Request | Figure | `ad6e011f` | `33b7d134` | Change of the median |
| --- | --- | --- | --- | --- |
| Point read, about 60,000/s | CPU | 54.5, 54.0, 55.0 | 53.9, 61.2, 53.6 | -1% |
| | Of which the client I/O threads | 50.0, 49.0, 50.6 | 49.5, 50.8, 47.7 | -1% |
| | Steal, cores | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | |
| Rail read, 90,000/s | CPU | 51.7, 54.7, 61.2 | 55.2, 56.0, 53.1 | +1% |
| | Of which the client I/O threads | 45.0, 47.1, 51.1 | 49.0, 46.8, 45.1 | -1% |
| | p99, ms | 1.41, 1.65, 1.67 | 1.87, 1.64, 1.68 | |
| | Steal, cores | 0.01, 0.01, 0.10 | 0.10, 0.05, 0.01 | |
| Update of `peak`, 10,000/s | CPU | 390, 380, 401 | 471, 455, 428 | **+16%** |
| | Of which the JIT compiler | 20, 16, 17 | 37, 39, 28 | |
| | Of which the continuous verification | | 12, 17, 13 | |
| | p99, ms | 68.4, 68.7, 69.4 | 69.8, 69.4, 68.9 | |
| | Steal, cores | 0.01, 0.01, 0.02 | 0.04, 0.05, 0.01 | |
| `checkout` as a function, 2,000/s | CPU | 2,369, 2,055, 2,114 | 2,341, 2,301, 2,230 | +9% |
| | Of which the client update threads | 558, 475, 497 | 582, 574, 496 | +16% |
| | Of which the three apply threads | 493, 428, 453 | 470, 474, 438 | +4% |
| | p99, ms | 71.6, 71.2, 73.9 | 72.5, 71.9, 72.1 | |
| | Steal, cores | 0.02, 0.00, 0.01 | 0.01, 0.01, 0.00 | |

[`SessionBenchmark`](../decisions/transaction-lifecycle.md#measurements) shows a cheaper read in the session and the layers below it. But that part takes under 2 µs there,
and its gain of about 0.2 µs is below what this method resolves.

## Where an update's rise comes from

The first guess was an unfinished warm-up. A warm-up of 38 s, on another machine, left a rise of 10%, or of 7% without the JIT compiler's threads.

| Threads | `ad6e011f` | `2e9fce74` | Change of the median, µs |
| --- | --- | --- | --- |
| **All** | 370, 359, 381 | 408, 428, 400 | **+39** |
| JIT compiler | 22.0, 18.2, 26.4 | 36.4, 34.7, 33.1 | +13 |
| Prefetch | At most 0.6 | 9.4, 10.1, 8.9 | +9 |
| Continuous verification | | 7.5, 7.4, 6.7 | +7 |
| Client update | 153.5, 149.5, 155.6 | 160.6, 164.4, 155.8 | +7 |
| Protocol | 56.4, 58.9, 61.0 | 62.8, 65.8, 61.4 | +4 |
| Apply | 29.9, 28.2, 30.8 | 33.2, 35.3, 32.3 | +3 |
| Decode | 8.4, 9.5, 9.8 | 11.5, 11.9, 11.2 | +2 |
| Log writer | 34.0, 33.5, 34.2 | 34.7, 38.3, 33.5 | +1 |
| Write-behind | 22.5, 21.0, 20.5 | 22.4, 21.8, 20.2 | +1 |
| Compaction | 15.1, 14.2, 17.5 | At most 0.6, 7.1, 7.7 | -8 |
| Update p99, ms | 68.1, 68.3, 68.5 | 68.7, 69.0, 68.6 | |
| Steal, cores | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | |

- Two new defences against corrupt rows account for 16 µs. [The continuous verification](../decisions/continuous-verification.md) has a thread of its own. And a commit with a
  row checksum now gets a prefetch task, for `RowVerifier.verifyAhead`. This follows from the threads' times and the code: no run turned either off.
- The apply thread, which limits the cluster's rate, takes 11% more. That rise, and those of the client and protocol threads, were not traced to a change.
- Both builds were still compiling after 38 s. Why the new one compiles more, and whether that ends, is not known.
- A measurement of 11 s may or may not contain a compaction, so that row is probably no gain. Without it and the compiler, the rise is 12%.
