# Event loops for clients: fewer, and separate ones for updates

## Problem

At 40 GB on nine machines, four event loops took 2.05 cores for 27,500 round trips a second, or 75 µs each. An update waited
behind reads at each of its three round trips and at its answer. We aimed to halve the CPU between the socket and the storage API.
**That was missed: it fell by 8%, which we then gave up for headroom.** The fall from 2.05 cores is that of storage. The gain here is in the
latency of updates.

Figures are from one virtual machine of 8 cores with one site and its generator, at 2,222 updates/s and 22,222 reads/s. Its host was
shared and busy, and its speed drifted by 30% within minutes. Variants were therefore switched inside one process in phases of 4 to
8 s, or ran side by side as two sites. "Pressure" is three spinning processes and an echo benchmark, about 4.4 cores in all.
Latencies are in ms, and unless noted a p99 is the median of the seconds' p99.

## The roofline

A C server that only reads 70 bytes and writes 150, under a C client with the generator's pace and pool. Two runs each, in µs a request:

| Server | Threads | Server | Client |
| --- | --- | --- | --- |
| `epoll` | 4 | 21.2, 21.1 | 29.9, 30.1 |
| | 2 | 15.6, 16.1 | 27.7, 27.0 |
| | 1 | 11.8, 12.6 | 24.6, 24.9 |
| `io_uring`, with multishot receives | 4 | 17.6, 19.5 | 26.6, 29.3 |
| | 2 | 15.0, 15.0 | 26.9, 26.5 |
| `epoll`, sleeping 0.5 ms before each poll | 4 | 18.0, 17.6 | 22.1, 22.3 |
| | 2 | 12.3, 12.5 | 21.1, 21.3 |

Ordo took 39 µs with four loops on cached data: the kernel 44%, storage 13%, Netty 12%, and the rest spread evenly. Half of the
part above storage would have been less than the echo server's cost. Plans were already shared, and a request already made one
`read` and one `write`. What remains is the wake-up, whose cost falls when a thread is busier.

## What we built

| Change | Gain by itself |
| --- | --- |
| Sessions move to as few loops as the load allows | Two loops against four, on cached data: 0.87 to 0.93 cores against 0.99 to 1.12, and 0.1 core less in the generator |
| Sessions that mostly update get loops of their own | Under pressure: update p50 3.7 to 4.3 against 4.6 to 6.8, p99 10 to 14 against 13 to 24, read p99 3 to 7 against 6 to 24. The same CPU, as reads then need one loop less |
| Those loops at nice -10 | Their wait for a core fell from 0.2-0.3 s a second to 0.1. The p99 followed only once the generator's loop had that priority too |
| After 0.3 ms of work, a loop defers queries and batches, and polls again | For sessions that mix both. No CPU beyond the noise; its latency was not measured by itself |
| Shared settings, no map for the unnamed portal, floats without `BigDecimal` | 4 to 7% of the profiles of pipelined and 50-row reads; not resolved end to end |
| The generator has separate loops for updates, at nice -10 | Under pressure: update p99 8.2 and 8.6 against 12 and 15. It costs 0.15 core on an idle machine |
| Its busy loops for reads poll every 0.5 ms | 0.6 cores against 0.9. A read's measured p50 rises from 0.4 to 0.95 |

A loop's utilization is measured in elapsed time, so a loop that waits for a core counts as busy. A session's loop is its process id
modulo the count. That needs no estimate of each session's load, and at the full count it is the earlier round robin.

## All together

"Before" is the same commit without these changes. The generator's updates did not have their priority yet, and loops
were still packed up to a utilization of 60%.

| | Before | After |
| --- | --- | --- |
| Cached data, side by side: the site's loops, cores | 1.16, 1.15, 1.12 | 1.08, 1.05, 1.03 |
| The same: the generator's loops | 1.04, 1.02, 1.00 | 1.00, 0.97, 0.98 |
| 40 GB, alternately, under the old generator: the site's loops | 1.23, 1.58, 1.54 | 1.36, 1.49, 1.52 |
| 40 GB with TLS, each under its own generator | 1.60, 1.54, 1.81 | 1.37, 1.44, 1.70 |
| 40 GB at twice the load under pressure: update p50 | 24, 19, 22 | 8.2, 8.6, 6.0 |
| The same: update p99 of the 10 s | 79, 68, 95 | 88, 98, 41 |
| The same: read p99 of the 10 s | 1,438, 229, 635 | 810, 1,977, 552 |

No request failed in the runs at 40 GB. In overload the update p99 had not improved: the generator's loop for updates waited
0.54 s a second for a core, and the site's 0.12. Raising that loop's priority within one run took the p50 from 10.4 to 5.3, and the p99 from 48 to 21.

Other protocols, with `pgbench` on 200,000 rows of eight types in the text format. Thousands of statements a second, in three
alternating runs of 3 s. Saturated loops cost what they did, and a few clients gain from sharing one.

| Statement, protocol, clients | Before | After |
| --- | --- | --- |
| One row, prepared, 64 | 226, 218, 226 | 219, 209, 273 |
| One row, extended, 64 | 189, 218, 202 | 187, 185, 203 |
| One row, simple, 64 | 186, 207, 196 | 219, 192, 190 |
| One row, pipelines of 20, 64 | 627, 678, 618 | 607, 875, 593 |
| 50 rows, prepared, 64 | 42, 40, 40 | 37, 52, 51 |
| One row, prepared, 1 | 6.7, 10.3, 8.4 | 9.6, 8.4, 7.9 |
| One row, prepared, 4 | 24, 32, 26 | 38, 37, 29 |
| The first second of 64 clients at an idle site | 203, 225, 220 | 205, 180, 208 |

## How busy a loop may be

With that version, replicas at 44,000 reads/s had episodes with a read p99 of 100 to 300 ms, and the slowest of nine sites worse ones.
We suspected the packing, and lowered the utilization at which a loop is added from 60% to 30%. One machine did not reproduce the
episodes with either value, so **their cause is unknown** and the change is a precaution. Two runs each:

| Read p99 of each second | 60% | 30% |
| --- | --- | --- |
| 44,444 reads/s, the first 3 to 6 s of a new site and generator | Up to 1,300 | Up to 1,300 |
| Afterwards | 1.2 to 3.2 | 1.6 to 4.1 |
| The usual load under pressure | 7 to 52 | 6 to 49 |

The final version, side by side on cached data, each under its own generator:

| | Before | Final |
| --- | --- | --- |
| The site's loops, cores | 1.13, 1.17, 1.12 | 1.15, 1.18, 1.08 |
| The generator's loops | 1.01, 1.00, 1.00 | 1.06, 1.07, 1.00 |
| Update p50 | 4.3, 4.7, 4.2 | 3.7, 3.8, 3.6 |
| Update p99 | 10.4, 14.9, 8.6 | 6.4, 8.6, 7.1 |
| Read p99 | 3.9, 5.4, 3.1 | 3.8, 5.6, 3.8 |

One run of 15 s at 40 GB took 2.5 cores, 1.8 of them in the loops, with a p99 of 17 for updates and 4.7 for reads. The loops had taken
1.2 to 1.5 earlier, and we did not separate the threshold from the host's drift. At twice the load under pressure, reads queued for 3 to 4 s
while updates had a p50 of 4.3 and a p99 of 15. No request failed.

## Overload

In [a sales opening on nine machines](../measurements/first-run-of-checkouts-on-nine-machines.md), 0.5% of the reads were answered. We blamed the rule that updates overtake queries. It was
not that: a locking query counts as a query, and waited with the reads. The causes were these.

| Cause | Change |
| --- | --- |
| A session moved to a loop for updates after four submitted commits. A connection of a pool of 5,000 had run fewer, and an update that was refused as overload, or a locking query that was rolled back, counted against the move | The first update moves a session, whatever its outcome |
| Deferred sessions took turns, so 5,000 with costly scans left 550 with cheap reads a tenth of the turns, and far less of the time | `FairQueue` shares the time equally |
| Once those sessions have moved, saturated loops at nice -10 would take the cores from the reads | `PriorityBudget` returns a loop that uses over 0.6 cores to the normal priority |

Two single sites ran one region's opening side by side, each with its generator on 6 crowded cores, of which they got about 4. The three changes were not measured apart.

| One run, with 62,000 reads and 2,400 updates offered each second | Before | After |
| --- | --- | --- |
| Reads answered a second | 1,281 | 23,321 |
| Updates committed a second | 1,801 | 1,045 |
| Cores of the loops for queries, and for updates | 0.90, 0.31 | 0.65, 1.03 |

The same run on nine machines had idle cores while reads failed, and we suspected the count of loops. All four were in use. At the slowest site each ran for 2.5 s and waited 4.6 s in the kernel's run
queue, and even the threads at nice -10 waited as long as they ran. That machine was 84% busy or stolen. The generator has connections for a mean latency of 5 ms, so such waits cap
what it offers. Nine sites on 32 cores likewise leave 12 to 17% idle however far they are behind, also with four times the connections. So about 85% of a machine is usable, and we changed nothing.

One site and its generator on 4 cores show the same, at 4,400 updates and 33,000 reads a second. The priority and time slice of both sides' loops for reads changed every 4 s, four times each:

| Loops for reads | Idle cores | The site's loops run, and wait, cores | Read p99 of a second, median and worst, ms |
| --- | --- | --- | --- |
| Default | 0.55 to 0.79 | 0.7; 1.1 to 2.1 | 17, 250 |
| Nice -5 | 0.64 to 0.84 | 0.7; 0.8 to 1.0 | 10, 29 |
| Slices of 0.1 ms | 0.76 to 1.09 | 0.7; 0.7 to 1.9 | 18, 81 |
| Both | 0.70 to 0.95 | 0.7; 0.8 to 1.1 | 10, 37 |

Other processes also ran on those cores. Nice -5 shortens the tail, as it did before. It is not the default, because it takes from the commit path's lead and from the collector, and we did not test it under faults.

## More than half of the cores

Against PostgreSQL, Ordo's worst ratio was the rate of 64 saturating clients, since its loops had only half of the cores. Loops for queries may now take three quarters. The additional ones
start only while the others each get over 75% of a core. Their utilization would not do, as it also rises when cores are scarce. On 8 cores, in thousands a second and two alternating runs:

| | Four loops | Up to six |
| --- | --- | --- |
| One row, prepared | 238, 182 | 254, 310 |
| 50 rows | 36, 29 | 52, 45 |

The last quarter is left for applying, flushing and compacting.

## What did not help

| Attempt | Result |
| --- | --- |
| Netty's native `epoll` transport, side by side | 0.91 cores against 0.93. Not worth a native library |
| BoringSSL instead of the JDK's TLS, side by side | 1.06 against 1.08. TLS costs the loops about 0.15 core either way |
| Netty's `io_uring` transport with a buffer ring | Our set-up served no request. We did not debug it, because the C server gains under 1 µs with two threads |
| Sleeping 0.5 or 1 ms between polls | Up to 0.07 and 0.15 core, for 1 to 2 ms of read p99. It would also slow every single client |
| Reading all sockets before running any query | No change |
| The parallel collector with huge pages | 1.02 cores, within the range of ZGC's runs |
| Pinning each loop to a core | Up to 0.2 core under pressure, and no better p99 |
| Scheduler slices of 0.1 ms for the commit path | No change in three rounds |
| The loops for reads at nice -5 | No gain alone, as the generator then waits instead. With the generator at -5 too, the read p99 fell by a third or more in five of six phases |
| Priorities inside the generator's loops (`bbd23c7`) | Replaced by separate loops: the shared thread still waited for a core |
| The generator's loop for updates blocks instead of polling | It saves 0.05 core, but notices arrivals up to 1 ms late: p50 3.9 against 3.1 |
| Compact object headers in the generator | No change |

## What is left

At 40 GB the loops for reads take 0.9 cores: storage 44%, sockets 32%, and no other method has 2%. The loop for updates takes 0.3, of which
sockets are 45%. Caching the catalog's version by snapshot, not recording the reads of an autocommit query, and fixed buffers for each
loop would each save about 2%, and were not built.
