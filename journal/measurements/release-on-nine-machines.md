# Release 0.4.0 at 40 GB on nine machines

## The question

Does the release carry the peak, 20,000 checkouts a second and three times the peak with 40 GB at each site, what does each fault cost at the peak,
and does any of them lose a commit? How does it compare with `ad6e011f` on the same machines? Nothing has run at this size since that commit.

One machine [cannot offer these loads to nine sites](checkouts-on-nine-machines.md), and cannot drop unsynced writes. The targets are stated for nine machines
of 8 cores, so that is the smallest cluster that answers. One machine imports the data alone, and the other eight start when it has finished.
The limit is 110 core-hours. Every step of `bench/scripts/measure-site.sh` first passed with three or five sites on one machine.

## Method

[Performance](../../docs/performance.md#method) describes the machines. `ad6e011f` imported the data once, in 13 minutes, and the copy to eight machines took 3.5.
Each build restored a new cluster from that backup, after the delays were set. The log was on a file system of its own, where an fsync took 0.6 ms instead of 0.3,
because only that one drops unsynced writes. So the power loss did not drop any of the store's. Each run starts a new generator, and has a warm-up of 10 to 45 s.

The hosts' load moved between machines within a minute, and site 2 was also about 1.4 times slower than the others. Six machines lost 10 to 25% of their page cache within minutes,
although 12 GB were free. About 4,000 reads a second then went to worker threads, which took 0.4 to 0.6 cores.

## Every run

Latencies are in ms, and each list is in the order of the sites. `59ac836c` and `ad6e011f` had the generator of `59ac836c`. Runs with faults include the requests of the failed sites.

| Run | Update p50; p99; failures | Update p99 by site | Read p50; p99; failures | A site's cores | Steal by site |
| --- | --- | --- | --- | --- | --- |
| `59ac836c`: the peak, profiled, 25 s | 126.6; 176.6; 0 | 90 140 174 138 184 184 135 186 188 | 2.19; 264.4; 0 | 2.6 to 3.9 | 0.2 0.1 1.5 0.3 1.7 2.3 0.3 1.7 1.5 |
| Checkouts, profiled, 15 s | 155.8; inf; 23,022 | 279 4878 216 248 inf 590 207 234 688 | 2388.0; inf; 639,412 | 4.8 to 6.2 | 0.5 0.1 0.8 0.3 0.8 0.7 0.1 0.4 0.3 |
| The peak in timestamp order, 20 s | 129.1; 192.9; 0 | 203 193 199 185 190 192 171 193 208 | 1.87; 4743.2; 0 | 2.7 to 4.6 | 3.1 0.1 1.6 0.1 0.9 1.2 0.1 0.1 1.1 |
| The peak, 20 s | 120.6; 149.5; 0 | 86 172 148 127 137 130 122 156 150 | 1.31; 4948.0; 12,233 | 2.6 to 3.9 | 0.4 0.9 1.1 0.3 0.7 0.2 0.2 0.8 0.6 |
| A crash during a view change | 157.6; inf; 98,557 | inf 1376 998 inf 1158 inf 1151 1454 1384 | 4722.7; inf; 3,140,655 | 2.5 to 4.9 | 0.6 0.4 1.0 0.9 0.7 0.4 0.1 1.2 0.5 |
| The peak, 15 s | 140.9; 304.9; 0 | 289 198 228 187 397 194 182 209 218 | 1.64; 4775.9; 1,613 | 2.5 to 4.0 | 3.8 0.2 2.1 0.1 2.4 0.1 0.1 0.9 0.8 |
| The same with 400 read connections | 129.9; 957.4; 0 | 139 160 187 162 1465 147 137 166 166 | 2.32; 4128.8; 0 | 2.6 to 4.4 | 2.0 0.2 1.7 1.7 1.4 0.5 0.4 0.5 0.9 |
| The peak, 15 s | 119.8; 146.6; 0 | 90 132 146 128 166 128 123 140 151 | 1.15; 22.8; 0 | 2.2 to 3.2 | 0.8 0.3 0.9 0.4 1.4 0.1 0.3 0.3 1.0 |
| The same with nice -5 for reads | 137.6; 879.6; 0 | 253 1106 184 171 176 158 164 225 199 | 1.36; 4939.8; 17,129 | 2.5 to 3.1 | 3.6 3.1 1.1 0.2 0.7 0.3 0.3 1.6 0.9 |
| The peak, 15 s | 130.2; inf; 17,664 | 132 inf 162 182 163 137 137 162 162 | 1.31; inf; 307,964 | 2.3 to 3.0 | 0.5 3.9 0.9 1.6 1.3 0.1 0.7 0.5 0.5 |
| The same with nice -5 for reads | 137.1; inf; 29,616 | 133 inf 177 254 162 185 141 175 181 | 1.70; inf; 327,717 | 2.0 to 3.1 | 2.7 4.5 1.1 1.9 0.7 1.9 0.1 0.1 0.8 |
| The sequencer is killed | 165.0; inf; 172,078 | inf inf 526 474 456 617 357 459 434 | 3.12; inf; 1,991,391 | 2.3 to 4.4 | 0.2 3.9 0.8 0.4 0.2 0.5 0.1 0.7 0.7 |
| `ad6e011f`: the peak, 60 s | 137.7; 2963.5; 0 | 322 3662 246 220 265 207 204 245 251 | 1.22; inf; 1,288,677 | 2.4 to 2.9 | 3.4 4.2 0.8 0.2 0.6 0.5 0.3 0.7 1.2 |
| The same | 134.5; 4366.3; 1,265 | 307 4997 191 272 188 176 169 222 202 | 1.55; inf; 1,507,536 | 2.3 to 3.0 | 2.6 3.7 1.2 2.1 0.6 0.1 0.1 1.6 0.9 |
| The same | 132.0; 1276.9; 0 | 140 2834 175 1029 244 149 143 174 173 | 1.81; inf; 1,260,569 | 2.5 to 3.1 | 1.6 3.2 1.6 2.5 1.1 0.2 0.1 1.3 1.0 |
| **`380ff49b`**: the peak, 60 s | 126.1; 177.8; 0 | 92 343 184 201 176 135 132 186 167 | 1.48; 272.4; 0 | 2.4 to 3.5 | 0.4 0.9 1.6 2.6 1.5 0.4 0.4 1.1 1.1 |
| The same | 122.5; 157.7; 0 | 99 138 167 146 173 142 125 164 158 | 1.31; 145.7; 0 | 2.4 to 3.6 | 1.0 0.3 1.4 1.2 1.2 0.8 0.2 1.0 0.9 |
| The same | 126.0; 750.6; 0 | 120 146 172 1313 156 136 141 175 159 | 1.50; 4948.0; 86,615 | 2.5 to 3.6 | 1.8 0.3 1.4 1.1 1.0 0.6 0.3 1.3 0.9 |
| Checkouts as statements, 20 s | inf; inf; 261,767 | 4334 inf inf inf inf 1826 inf inf inf | inf; inf; 2,314,403 | 4.7 to 5.9 | 0.6 0.1 0.6 0.7 0.3 0.1 0.4 1.6 0.2 |
| Checkouts as a function, 30 s | 161.3; 790.5; 0 | 604 207 406 244 255 1263 192 310 293 | 27.7; inf; 364,044 | 4.1 to 4.9 | 2.4 0.3 1.6 0.3 0.9 1.1 0.1 0.9 0.5 |
| The same | 140.7; inf; 14,373 | 160 inf 215 285 434 178 175 2732 243 | 10.6; inf; 533,714 | 4.4 to 5.1 | 0.5 2.3 0.7 0.2 0.2 0.3 0.3 1.1 0.4 |
| The same | 132.4; 502.5; 0 | 111 298 218 145 593 144 143 693 299 | 4.70; 1504.3; 0 | 4.4 to 5.1 | 0.3 0.7 0.8 0.2 0.8 0.1 0.3 0.2 0.4 |
| A crash during a view change, first attempt | 171.1; inf; 73,630 | inf inf inf 982 inf 1041 889 1243 1264 | 3575.8; inf; 1,662,666 | 2.9 to 4.2 | 0.2 4.0 1.1 0.2 0.6 1.1 0.3 0.7 0.4 |
| `storm`, with site 8 on half a core | 131.6; inf; 42,818 | 103 3332 176 144 154 161 205 inf 207 | 2.52; inf; 917,386 | 2.0 to 3.6 | 0.3 3.6 1.0 0.2 0.2 0.8 0.9 2.2 0.6 |
| Power loss | 148.9; inf; 43,637 | inf inf inf inf inf inf inf inf inf | 59.9; inf; 571,356 |  | 2.7 1.4 1.1 0.1 1.8 0.7 0.8 3.4 0.2 |
| The copy, and faults of the sequencer | 158.8; inf; 155,824 | inf 213 2898 481 701 332 450 667 inf | 5.15; inf; 6,247,099 | 2.4 to 4.1 | 1.3 0.9 2.1 0.2 0.6 0.4 0.3 1.0 1.2 |
| A crash during a view change, second attempt | 164.0; inf; 46,583 | inf 1861 1300 959 inf 1076 975 796 1410 | 3967.0; inf; 1,455,587 | 3.1 to 4.5 | 0.0 0.7 1.0 0.1 2.4 0.3 0.3 0.3 0.4 |

One more run of 230 s was meant to time the copy. The script started the killed site while its threads still held a port, so site 9 stayed down. No update failed at the other eight,
whose p99 was 97 to 244 ms, and site 5 failed 278,161 reads. The script now waits for all threads.

## Checks

| Check | Result |
| --- | --- |
| Rail checks at site 1, without the preloaded bookings | Passed for `59ac836c` (its last cluster only), for `ad6e011f`, and for `380ff49b` with 13,734,220 acknowledged bookings |
| The digests of those 132,043,340 rows at `380ff49b` | Equal at all nine sites, the one that had copied its rows included |
| `ordo verify` of all rows | **No result**: we stopped it after about 3 minutes at `59ac836c`, and after 5 at `380ff49b` |
| History of the crash during a view change, at `59ac836c` | 67,315 attempts; passed. Site 6 died in view 3 with view 2 stable. The longest stall was 1.5 s |
| Its first attempt at `380ff49b` | 53,270 attempts; **P4 failed** and nothing else: 1 `STALL` of 4.9 s, 1 `RESPONSE_TIME` of 5.4 s and 161 `AVAILABILITY`. The printed ones were at site 2, 20 s after the kill, with a steal of 4.0 cores |
| Its second attempt | 40,975 attempts; passed. The longest stall was 1.5 s |
| History of the lagging site; of the power loss | 58,920 and 32,444 attempts; passed. After the power loss, 20 unknown outcomes had committed and 40 had not |

The first rail check of `380ff49b` failed at every site with bookings that no result file recorded. The aborted run had not delivered its nine files. With them, and the same digest, it passed at site 1.

**Neither attempt at `380ff49b` killed its second site**, so both are kills of the sequencer alone. The watchers took about 0.4 s to start, and probably took the new view for the old one.
They now start a second early, which was tried only against a mock. These runs had 4,000 connections a site and three times the update rate for one second.
"In flight" is the sum of each site's highest count within 4 s.

A history excuses only the site that a fault hit, from the fault until it is ready. The recorders had no roaming clients, and the check allowed a clock skew of 50 ms.
Before the power loss, the sites were stopped and killed, and the generators then saved their results.

## What the runs show

- **The CPU goal is missed entirely.** On machines with little steal, other than site 2, a site took 2.3 to 2.6 cores at `ad6e011f` and 2.4 to 2.9 at `380ff49b`. Under the profiler, a read took 48 to 64 µs
  of `client-io`, of which SQL and storage were 45%, and an update 166 µs at its origin.
- **Queues for CPU make the tail.** Sites with a steal under 0.5 cores had an update p99 of 92 to 146 ms. On the slow machine, `client-io` ran for 1.44 cores and waited for 1.41.
  Once a round trip passes 5 ms, the generator's read connections limit the rate, so its queue grows beside idle cores.
- More read connections and a raised priority for reads showed no gain. The steal changed more between those runs than either could have gained.
- Timestamp order was no faster, in one run in which the central machine lost 3.1 cores. The slowest site then delays all.
- In the first 20 s of checkouts, the working heap grew from 2.1 to 4.8 GB, and touching its pages took 0.3 to 0.5 cores.
- After the cut-off and after each kill under a burst, one or two sites refused updates as overload, although a majority was healthy. [A simulation](../bugs/few-sites-refuse-a-burst.md) later showed a probable cause.
- With the documented URL, regions 1, 3, 6, 7 and 8 had a p99 of 265 to 424 ms before any fault, and regions 2, 4 and 5 had 137 to 150. We suspect that `sslResponseTimeout=300` sent
  some of a starting generator's connections to the next site. In those three regions, the slowest commit took 416 to 565 ms at the kill, and 420 to 428 at the pause.
- The empty site needed 114 s for its copy and start, and 77 s more to catch up beside the live stream and three changes of the sequencer.

## Not run

The cluster took 85 core-hours. Its time ran out before three times the peak, the capacity for checkouts, `opening`, the rolling restart, and the repetitions of each fault.
The releases did not alternate, and the statements ran before the function, because the script had refused the function's first labels.
