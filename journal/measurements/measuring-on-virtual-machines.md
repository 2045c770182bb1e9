# Where the time goes at the peak, on 8-core virtual machines

The main job is 20,000 updates/s and 200,000 reads/s over 9 sites. Each site shared its machine (8 virtual cores of an
AMD EPYC, 31 GiB) with its JDBC load generator. This entry follows the bottleneck. Unless noted, a figure is one run of
8 to 30 s; the hosts were shared, and the same run differed by up to 2 times in CPU between machines.

## Rooflines, for one site

| Resource | Need at the peak | Limit |
| --- | --- | --- |
| Network delay | 66 to 124 ms, by site | fixed by the protocol |
| Bytes | 2,222 transactions/s to 8 sites: 35 to 50 Mbit/s measured | about 1 Gbit/s |
| fsync | about 1,000/s, in groups | about 5,000/s |
| Apply thread | 0.13 core, so 6.5 µs a transaction | about 150,000/s |
| Client requests | 22,200 reads and 5,300 update round trips a second | 23 µs each when saturated, so 0.6 core |

Nothing here is near its limit, and we expected about 2 cores. The machines were saturated all the same.

## What we found, in order

1. **The heap's growth.** With `-Xms` at a quarter of a 12 GB heap, ZGC kept touching new pages. On these machines a
   first touch faults in the host, under the process's memory-map lock. Latency reached 4 s while 30% of the CPU was
   idle. A pre-touched working heap of 4 GB cured it, and cut resident memory from 10-13 GB to 5 GB. It is the default.
2. **Collectors.** On one run, with different sites on different collectors: G1 paused 6 to 22 ms about every second
   with a goal of 8 ms, which alone breaks a 2 ms read p99. Generational Shenandoah and ZGC did not differ beyond the
   noise between machines. Huge pages for `malloc` showed nothing either. ZGC stays.
3. **The generator's own pool.** With 30 read connections a site, a mean latency of 1.3 ms exhausts the pool, and the
   queue in the generator becomes the p99. It now opens 5 ms' worth of connections.
4. **Wake-ups.** A request cost the `client-io` threads 65 to 70 µs, not 23. A third was `write`, mostly the interrupt
   that wakes the generator's thread on another virtual core. RocksDB was 46% (range scans 28%, gets 18%), and the
   executor, session and protocol together under 20%. Filling the block cache on flush and compaction removed most
   handoffs to workers (0.4 to 0.05 core).
5. **The machine's other costs.** The virtual network took 1.5 cores at 9,000 packets/s (a tunnel process and two kernel
   threads), and the generator 2. With the site's 3 that is 6.5 of 8. The guest kernel also packs threads onto few
   cores: with 17% idle, threads waited 170 to 390 µs in the run queue for each time slice, and a commit crosses about
   a dozen such wake-ups.
6. **The generator's heap, too.** In 60 s runs at 40,000 updates/s, single sites seemed to stall for 1 to 5 s, and `peak`
   failed 1.7% of its requests. We guessed a lock convoy among the generator's threads, and made it lock-free. That guess
   was wrong: a sampler that fired on the stall found the generator's threads blocked in `shmem_fallocate`, which is ZGC
   growing the heap, and the site idle. With a fixed heap and the lock-free generator, measured only together, the same
   run had no failure and a p99 of 168 ms. The update p99 with 200,000 reads/s went from 187-210 ms to 177-194 ms.

## What did not help

| Attempt | Result |
| --- | --- |
| 8 `client-io` threads instead of 4 | Update p99 227 ms against 194 ms; the same CPU |
| Batch and ack intervals of 2 ms instead of 1 ms | 7,600 packets/s against 8,700, and no better p99. Payloads and acks leave at different moments, so the packets do not halve |
| Virtual threads in the generator, 1 to 4 carriers | The generator fell from 2.1 to 1.2-1.7 cores, but its carriers saturated on the slower machines: read p99 from 0.1 s to over 5 s. It keeps platform threads |
| Releasing arrivals in ticks of 250 µs | No change |
| The site on 6 cores and the generator on 2 | The generator saturates: read p99 800 ms |

Pinning the site to 5 cores and the generator to 3 did help: read p99 fell from 75-300 ms to 5-9 ms on the quiet
machines, though not on the busiest ones. Machines of its own for the generator were no way out, because the virtual
network adds 3 ms to each client round trip and costs the site's machine CPU for each packet.

Without reads, the same 20,000 updates/s leave the machines half idle, and the p99 is 135 to 139 ms. So the gap to the target
with reads is queueing for CPU, not the commit protocol. [performance.md](../../docs/performance.md) has the current figures.

We replaced two of the nine machines early on, because their hosts had taken five times as much CPU time from them as from
most others. The figures from pinning on are from the new set, or from a second set of nine.

## The peers

The first runs of PostgreSQL had a 6 s warm-up on cold machines, and several generators started late. They were unfair to
it and were repeated with 20 s. Its `storm` runs were void both times, because backends of the preceding `peak` still held
the hot rows' locks. Galera had 6 s of warm-up, and 15 s for `uniform`. Neither peer was tuned further, nor run with reads.

## Next

[request-path.md](../decisions/request-path.md) continues this, and shows that the guess about wake-ups was wrong. On machines without
a user-space network, about 1.5 of the 6.5 cores come back by themselves.
