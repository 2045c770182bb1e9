# What a fault costs its region and the others

**One run** of `bench/scripts/measure-faults.sh` at 8e458b61: nine sites, a standby and nine generators on 32 cores, with a steal of 0.28 cores.
It had `SCALE=0.2 RATE=4000 READ_RATE=9000 SLOW_SECONDS=12`, which is a fifth of the peak's updates. Each fault hit the sequencer. The rail checks passed.

| Updates, ms | Others: median second's p99 | Worst second's | Slowest | Own region: slowest | Its failures |
| --- | --- | --- | --- | --- | --- |
| No fault | 154 | 157 | 160 | 83 | 0 |
| Syncs of 2 s | 164 | 169 | 174 | 88 | 0 |
| Pause | 307 | 688 | 733 | Worst second's p99: 2,916 | 1 |
| Cut-off | 196 | 725 | 762 | 643 | 0 |
| Kill | 195 | 399 | 404 | Worst second's p99: 1,688 | 1 |
| Restart | 195 | 224 | 234 | 262, and 1,188 while the clients returned | 0 |
| Half a core | 168 | 218 | 223 | 266 | 3,012 reads |

No other region had a failure. The causes of the misses were not confirmed:

- 733 and 762 ms match the whole failure timeout, which applies for 30 s after any site has paused.
- The single failures are probably holds, which the generator counts as unknown when their row count is lost.
- The own region's 643 ms at the cut-off is below the time to end sessions, so its clients were probably still at the standby.

**Earlier runs, at 6,666 and 10,000 updates a second, failed hundreds of thousands of requests.** In the two that were examined, that began before any fault:
with `socketTimeout=1`, cold sites and generators on saturated cores timed out, reconnected, and needed over a minute to recover. The script now waits for a steady load.
Those runs say nothing about the warm-up or a replacement. Three sites at a load average of up to 120 failed 219 requests beside slow syncs, and 6,977 of other regions' reads beside a slow CPU.
