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
