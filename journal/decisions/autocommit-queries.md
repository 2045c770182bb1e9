# Queries without a transaction, and the rest of a request's CPU time

## Problem and result

The goals were 18 µs and under 1 KB for a read of the rail mix, and 55 µs for an update at its origin. **All three were missed.**

| Client loops, one site, three windows of 5 s | `ad6e011f` | After, with the changes to storage and replay |
| --- | --- | --- |
| A read at 33,000/s, µs | 26.8, 28.5, 29.1 | 20.7, 21.3, 25.1 |
| Its allocation, KB | 7.3 | 2.4 |
| Steal, cores of 32 | 0.1, 0.3, 1.1 | the same |
| An update at 3,300/s, µs | 130, 132, 127 | 112, 105, 107 |
| Its allocation, KB | 15.5 | 16.0 |
| Steal | 0.4, 0.8, 1.2 | the same |

All figures are from a crowded virtual machine, at `--scale 0.1`. Its speed drifted by up to a factor of two, so variants ran side by side on the same 5 or 6 cores.
The windows of one comparison come from one run. Differences under 10% are uncertain, and no latency from that machine means anything.

## The roofline

`SessionBenchmark` runs a read in under 2 µs, and the same layers took about 11 µs in a site. Single loads, such as that of `ArrayList.clear`, had up to 2% of the profile.
We infer that the time is cache and TLB misses; no hardware counter was read. Sending, receiving and polling took about half of both loops' profiles. That is about
14 µs of a read and 50 µs of an update with its 2.4 round trips, and nothing above the socket changes it. So 55 µs needs fewer round trips or busier loops.

## What each change gave

| Change | Gain by itself |
| --- | --- |
| A query that is a whole transaction runs without one, transcodes stored columns, and touches fewer objects of its session | 38.4, 42.0, 37.7 µs became 36.3, 34.0, 33.9 at 22,000/s; 5.4 KB became 2.5 |
| Huge pages for the heap and the compiled code | 0 to 8% of the read loops, median 4%, in six windows. The update loops ranged from a loss of 7% to a gain of 10% |
| A loop is added at a utilization of 50% instead of 30% | 24.7, 23.5, 23.0, 23.7 µs became 24.2, 24.2, 21.1, 20.3 |
| Saturation must last 100 ms instead of 40 to double the loops | Not measured alone. The first two windows above had as many context switches as before |
| `set_config` and `current_setting` run on the event loop | A checkout function with a request id: 387, 460, 452, 488 µs became 299, 315, 321, 336. The slower variant also had the earlier loop thresholds |
| The catalog section of a repeated transaction is cached | That checkout: 335, 372, 360, 405 µs became the same 299 to 336 |
| Cached statement definitions, and linear checks of small read sets | Not resolved. These had about 3% of the update loops' profile |

The direct path is speculative. A query that needs more, or that fails, starts again in a transaction. Thus no rule exists twice.
It starts at Execute, so simple, unnamed and prepared queries all use it.

ZGC's heap is a memory file, which gets no transparent huge pages by default. `MADV_COLLAPSE` works on it unless they are set to `deny`, and `HeapPrefaulter` now calls it.

## What did not help

| Attempt | Result, µs a request |
| --- | --- |
| Netty's `io_uring` with a buffer ring, one loop | 24.8 to 26.8 against NIO's 24.8 to 27.5, a mean gain of 3%. An earlier, overloaded run showed up to 27%, which did not repeat. With moves between loops enabled, the load hung |
| Netty's `epoll` | 24.6 to 26.6 in the same run |
| Sending all responses after a poll's requests have run | 28.3 and 29.4 against 28.9 and 31.0 |
| At least 0.25 or 0.5 ms between polls | Up to 1% and 6% for reads, and nothing for transactions of five round trips |
| One reused socket buffer for each loop | 20.3 to 24.2 against 19.5 to 21.6 without it, although the allocator had 3% of the profile. It was removed |
| G1 with huge pages | 24 against ZGC's 25 to 29 without them. Its pauses rule it out. Generational Shenandoah took 31 |

## Interfaces beside PostgreSQL 15

`pgbench` with 64 clients at a fixed rate, on 100,000 rows of 11 columns in the text format. These are µs of the whole server, in one window of 3 s each. They include Ordo's JIT compiler. The values were not checked.

| Request | PostgreSQL | `ad6e011f` | After |
| --- | --- | --- | --- |
| One column, prepared | 77, 87 | 50, 49 | 36, 39 |
| One row, prepared | 85 | 53 | 44 |
| The same, extended | 132 | 51 | 42 |
| The same, simple | 117 | 57 | 48 |
| The same, prepared, with TLS | 77 | 57 | 45 |
| 50 rows | 256 | 228 | 126 |
| A join with a sort | 125 | 78 | 64 |
| 20 reads before one Sync | 254 | 130 | 137 |
| A transaction of five round trips | 537 | 600 | 544 |

The last row has the worst ratio, and was not improved further. Half of it is in the client loops.

## The working heap

One site was offered its share of three times the peak through 5,600 connections, without remote updates. It allocated about 320 MB/s, collected every 5 s, kept under 600 MB,
and had no allocation stall. So the working heap of 2 to 4 GB stays. That run is no capacity figure: the host stole up to 6 cores, and over a quarter of the reads failed.

Collections began as little as 140 MB below the working heap's size, and took up to 0.45 s, in which the site allocates about that much. This fits the guess that early stalls are
growth on untouched memory, so a quarter more is now allocated in advance. The stalls themselves were not reproduced, and the cause remains unconfirmed.

## Spare CPU time

Long statements got three quarters of the cores less twice the site's other use. They now leave an eighth of the cores idle, by `/proc/stat`. With that rule alone, other processes
kept the site at 53% of 9 cores, and searches slowed 2.6 times beside reads. With two thirds of the cores guaranteed to the site, they slowed 1.4 times.
In both runs about 5% of the reads timed out in the Python client's pool. Whether the client or the site limited them, and the read tail beside searches on a quiet machine, were not determined.

## What is left

A read's 2.4 KB are spread over `Execution`, `Portal`, the readers and boxed values of keys, and the store's copies and cursors; no source has over 11%.
Reads in a block or before a shared Sync still record their read set.
