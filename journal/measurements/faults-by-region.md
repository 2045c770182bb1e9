# What a fault costs its region and the others

All runs are of `bench/scripts/measure-faults.sh` with `SCALE=0.2`: nine sites, a standby and nine generators on 32 cores. Each fault hit the sequencer, unless a site is named. The rail checks passed.

## Half of the peak's updates, at 380ff49b

**One run** with `RATE=10000 READ_RATE=20000 SLOW_SECONDS=15`. The steal was 0.8 cores during the faults, and 3 cores over the whole run. The pause and the kill lasted 5 s.

| Updates, ms | Others: median second's p99 | Worst second's | Slowest | Their failures | Own region: slowest | Its failures |
| --- | --- | --- | --- | --- | --- | --- |
| No fault | 194 | 214 | 219 | 0 | 103 | 0 |
| Pause | 218 | 688 | Failed | 3 | Failed | 2,806, and 4,167 reads |
| Syncs of 2 s | 180 | 197 | 212 | 0 | 110 | 0 |
| Kill | 209 | 406 | 422 | 0 | 342 | 0 |
| Site 5 is replaced by an empty disk, and ready after 18 s | 161 | 700 | 1,622 | 0 | Worst second's p99: 1,745 | 6 |
| Restart | 216 | 252 | 274 | 0 | 295, and 1,204 while the clients returned | 0 |
| Restart of site 2 | 183 | 223 | 240 | 0 | 408, and 1,548 while the clients returned | 0 |

- The pause's 688 ms match the whole failure timeout. That a pause or a false alarm under the high steal had lengthened it was not confirmed.
- The own region's failures at the pause are the price of `socketTimeout=4`: the driver stays for longer than the generator's deadline of 5 s.
- The p99 of 194 ms without a fault, against 136 below, suggests that clients or the sequencer were not at their usual sites. That would also explain the other regions' failures at the pause,
  and the own region's 342 ms at the kill. It was not examined.

## A cut-off, at 0a15948c

One run at each rate, with twice as many reads. The highest rate is half of the peak's updates. It was steady about 40 s after the generators had started.

| Updates a second | Steal, cores | No fault: others' p99, ms | Others: slowest, ms | Their failures | Own region: slowest, ms | Its failures |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 1.72 | 138 | 422 | 0 | 2,408 | 0 |
| 7,000 | 0.05 | 134 | 412 | 0 | Worst second's p99: 2,458 | 1 |
| 10,000 | 0.28 | 136 | 432 | 0 | 3,080 | 0 |

**The target of 400 ms is missed by 12 to 32 ms.** The simulation, which has no CPU time, takes [372 to 381 ms](../decisions/designated-successor.md).
The earlier 762 ms below was the whole failure timeout. Two changes lie between the runs, and were not timed apart: one follower's pause counts for 6 s,
and [the URL](../decisions/readiness.md#the-documented-sockettimeout-is-4-s) no longer prolongs the overload at the start. That run also had other faults before the cut-off.

**The own region's slowest update misses 2 s.** Its sessions end after 1.1 s, and the former site's lease after 1.5 s. The rest is probably the logins and the cold code of the standby,
which was not confirmed. The report does not show when the region's first commit returned.

## A client at nine sites, before 380ff49b

Nine sites shared 8 cores, without the optimizing compiler. One client had three connections at each, and three followers were killed in turn, in each of two runs.
Its slowest commit took 695, 667, 703, 701, 696 and 749 ms, against a target of 800. The steal was under 0.2 of the machine's 32 cores.

`uniform --single-client` at 900 updates and 900 reads a second had an update p99 of 2,765, 545 and 278 ms in three consecutive runs of 15 s there, which shows the cold start of those
cores. [170 ms is out of reach](../decisions/short-lease-and-read-holds.md#why-170-ms-is-out-of-reach) in any case.

## 53 random faults, at 380ff49b

`ordo fault-test --random 100 --seed 34 --standbys 1 --rate 500` ran at a load average of up to 190 on 32 cores, with a steal of 0.9 cores. It was killed after 53 faults for lack of time,
so the rail checks did not run. `ordo verify` matched all ten sites. **The history check of its 2,842,637 attempts failed:**

| Check | Finding |
| --- | --- |
| P2 and escrow | 171 unknown elements and 27 wrong sums. The killed recorder lost its last attempts, and all 171 elements are among the last 1,400 of its 4 million ids. The sums were not traced singly. No other check of P1 to P3 failed |
| P4: response time and stalls | One answer of 3.4 s, and stalls of 5.1 and 3.7 s, all beside restarted sites |
| P4: recovery | Four killed sites needed 90 to 99 s to commit again |
| P4: availability | 19,159 refusals. The twelve that it printed are at the standby, which had no majority. Whether the checker wrongly counts it as connected was not examined |
| The scenario `overload` | One of its clients got 57P01, because its site was far behind the others |

## All faults, at 8e458b61

This one run had `RATE=4000 READ_RATE=9000 SLOW_SECONDS=12`, `socketTimeout=1` and a steal of 0.28 cores.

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

- 733 and 762 ms match the whole failure timeout, which then applied for 30 s after any site had paused.
- The single failures are probably holds, which the generator counts as unknown when their row count is lost.
- The own region's 643 ms at the cut-off is below the time to end sessions, so its clients were probably still at the standby.

**Earlier runs, at 6,666 and 10,000 updates a second, failed hundreds of thousands of requests.** In the two that were examined, that began before any fault:
with `socketTimeout=1`, cold sites and generators on saturated cores timed out, reconnected, and needed over a minute to recover. The script now waits for a steady load.
Those runs say nothing about the warm-up or a replacement. Three sites at a load average of up to 120 failed 219 requests beside slow syncs, and 6,977 of other regions' reads beside a slow CPU.
