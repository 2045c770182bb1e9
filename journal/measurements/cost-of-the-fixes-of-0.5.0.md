# The cost of the fixes of 0.5.0

`bench/scripts/measure-local-cluster.sh peak` ran three times for each commit, alternately, on an otherwise idle virtual machine of 32 cores (AMD EPYC). Nine sites and the generator share it,
with `--scale 0.1`. Every run passed `ordo bench check`. The steal was at most 0.11 cores.

| | e16199f4 | be351c6e |
| --- | --- | --- |
| **20,000 updates/s and 200,000 reads/s** | | |
| Cores of all sites | 17.08, 16.58, 16.76 | 16.94, 16.71, 16.90 |
| Update p50, ms | 168, 146, 143 | 154, 146, 148 |
| Update p99, ms | 314, 210, 197 | 225, 261, 247 |
| Read p99, ms | Infinite (34,517 failed), 2,554, 757 | 3,209, 1,577, 2,047 |
| The apply threads, µs a request | 3.9, 4.0, 4.1 | 4.4, 4.5, 4.5 |
| **4,000 checkouts/s** | | |
| Cores of all sites | 11.70, 11.86, 11.07 | 12.62, 12.37, 12.06 |
| p99, ms | 134.9, 135.0, 134.3 | 134.9, 134.5, 134.8 |

The peak's CPU time is within the earlier range, although its apply threads take about 12% more. Checkouts take about 6% more CPU time. Neither cause was traced.
The machine is saturated at the peak, where most requests queue in the generator, so those latencies do not resolve a difference. No update failed.

## With the checks of the caches and the limits on late answers

The same method, with a steal of at most 0.18 cores. Every run passed `ordo bench check`, and no update failed.

| | e16199f4 | bdb34b14 |
| --- | --- | --- |
| **20,000 updates/s and 200,000 reads/s** | | |
| Cores of all sites | 16.94, 16.35, 16.40 | 16.93, 16.87, 17.45 |
| Update p50, ms | 162, 145, 147 | 153, 151, 161 |
| Update p99, ms | 302, 198, 211 | 255, 213, 247 |
| Read p50, ms | 1,217, 56, 63 | 522, 171, 2,265 |
| Read p99, ms | 4,776 (8 failed), 1,038, 1,162 | 2,413, 1,480, 4,801 |
| The apply threads, µs a request | 4.0, 4.1, 4.1 | 4.5, 4.4, 4.6 |
| **4,000 checkouts/s** | | |
| Cores of all sites | 12.76, 12.31, 11.51 | 12.70, 12.89, 12.62 |
| p99, ms | 135.0, 135.4, 136.1 | 135.0, 134.5, 135.6 |

By the medians, both loads take about 3% more CPU time, and the apply threads 10% more. The ranges of the totals overlap. On the saturated machine, reads queued longer in two of the three pairs.

## With the checks of roles in replay

The same method, with a steal of at most 0.13 cores. Every run passed `ordo bench check`, and no update failed.

| | e16199f4 | eabc6bfb |
| --- | --- | --- |
| **20,000 updates/s and 200,000 reads/s** | | |
| Cores of all sites | 17.27, 17.08, 16.52 | 17.09, 17.51, 17.23 |
| Update p50, ms | 177, 159, 144 | 161, 162, 157 |
| Update p99, ms | 469, 237, 205 | 337, 243, 260 |
| Read p50, ms | 4,395, 2,443, 109 | 2,759, 4,039, 3,523 |
| Failed reads | 271,404, 0, 0 | 69,351, 110,447, 19,548 |
| The apply threads, µs a request | 4.2, 4.0, 4.1 | 4.5, 4.6, 4.6 |
| **4,000 checkouts/s** | | |
| Cores of all sites | 13.70, 12.71, 13.04 | 13.27, 13.43, 12.79 |
| p99, ms | 135.7, 135.4, 135.7 | 135.8, 135.4, 135.3 |

By the medians, the peak takes 1% more CPU time and the checkouts 2% more, with overlapping ranges. The peak saturates this machine, where over 77% of the requests queue in the generator.
Reads failed in all three runs with the fixes, and in one without them. The generator counts a request as failed 5 s after its arrival, and these runs had medians of 2.8 to 4.4 s.

Three sites and the generator on five cores of a busy machine show the same with both builds, at 4,000 updates and 120,000 reads a second. No read got an error, no update failed, and no site warned of its lease.
In two alternating runs, e16199f4 answered 90,000 and 102,000 reads a second, and the build with the fixes 90,000 and 82,000. That machine was too noisy to compare those rates.
That the reads of nine sites failed for the same reason is inferred.

## With the checks of views in the outbox

The same method. Every run passed `ordo bench check`. The first run of e16199f4 had a steal of 2.1 cores, and the others at most 0.4.

| | e16199f4 | 2e8245b2 |
| --- | --- | --- |
| **20,000 updates/s and 200,000 reads/s** | | |
| Cores of all sites | 16.25, 16.83, 16.65 | 17.44, 16.86, 17.02 |
| Update p50, ms | 204, 158, 148 | 189, 149, 155 |
| Update p99, ms | Infinite (6,609 failed), 282, 206 | 327, 213, 242 |
| Read p50, ms | 4,604, 1,109, 297 | 4,057, 111, 597 |
| Failed reads | 279,417, 0, 0 | 207,439, 0, 0 |
| The apply threads, µs a request | 4.0, 4.0, 4.0 | 4.6, 4.4, 4.4 |
| **4,000 checkouts/s** | | |
| Cores of all sites | 13.42, 12.17, 12.67 | 13.18, 13.73, 13.10 |
| p99, ms | 147.6, 135.2, 135.2 | 134.8, 135.9, 135.7 |

By the medians, the peak takes 2% more CPU time, the checkouts 4% more, and the apply threads 10% more. Reads failed in one run of each build, and no run printed an error.
