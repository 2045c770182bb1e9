# The cost of a client request, and the tail at the peak

## Problem

At 20,000 updates/s and 200,000 reads/s a site serves 27,500 round trips a second. In release 0.1.0 its `client-io` threads
took 1.9 to 2.2 cores for them, or 70 to 80 µs each, and a saturated site needs only 23.
[The first measurements](../measurements/measuring-on-virtual-machines.md) blamed wake-ups. This entry tests that.

All figures are from nine virtual machines of 8 cores, each with a site and its generator, at that load. Machines differ
by up to 1.5 times and change over minutes, so settings were either switched inside one run, in phases of 10 s, or rotated
over the machines so that each machine ran each setting. CPU is in cores for each site. A latency is a site's median over
the seconds of that second's p99, so it ignores rare spikes.

## What each step gave

| Step | `client-io` | Generator | Read p99 by site, ms |
| --- | --- | --- | --- |
| Release 0.1.0 | 1.85 to 2.22 | 1.67 to 2.18 | |
| [The generator on event loops](load-generator.md) | 1.62 to 2.32 | 1.12 to 1.36 | 3 to 475 |
| The range cache in `storage`, once filled | 1.11 to 1.52 | 1.16 to 1.46 | 2 to 29 |
| The later changes to storage and the commit path | 1.02 to 1.39 | 1.04 to 1.21 | 1.4 to 20 |

These are single runs, with the p99 of the whole run. After them the threads' profile is half kernel: `write` 26%, `epoll_wait`
17%, `read` 7%. Storage is 14%, and the rest is spread so evenly that no Java method has 3%. Parsing `BEGIN` and `COMMIT`
took 1%, and is now done once.

## What did not help

**Polling instead of waking.** We expected that an event loop which sleeps for a fixed interval, and then handles several
requests, would save the wake-ups and run with warm caches. A Netty `SelectStrategy` did that. It saved nothing, so the
guess about wake-ups was wrong: the time goes to cache and TLB misses on each connection's own state, in the kernel and
in the JVM, and a batch does not share those. It would also have slowed a single client by the interval.

| Interval, µs | none | 200 | 400 | 800 |
| --- | --- | --- | --- | --- |
| `client-io`, median of the sites | 1.40, 1.29 | 1.51 | 1.45, 1.41 | 1.31 |

**Scheduling priorities.** Three phases of each, geometric means over all sites:

| Setting | Site CPU | Update p50, ms | Read p99, ms |
| --- | --- | --- | --- |
| Default | 2.36 | 110.0 | 4.0 |
| Collector, compiler and storage threads at nice 10 | 2.29 | 109.6 | 3.6 |
| The same, and time slices of 100 µs for the others | 2.52 | 110.0 | 4.5 |
| Also `client-io` below the commit path | 2.31 | 109.8 | 3.8 |
| The commit path at nice -10 | 2.40 | 109.7 | 4.7 |

No difference exceeds that between two phases of one setting. Three cores are idle at this load; priorities matter only
near capacity. Pinning each event loop to a core gave a read p99 of 5.4 ms against 4.2, and giving the generator two
cores of its own gave 22 ms. So nothing is pinned any more.

**A heap in huge pages.** ZGC's heap is shared memory, which gets no transparent huge pages under the usual kernel
settings. A first comparison showed 17 to 26% less `client-io` time with generational Shenandoah and huge pages, but its
caches were fuller as well. Rotated over the machines, with full caches, the gain is gone. G1 used about 10% less CPU than
ZGC in an earlier rotation, but paused for 12 to 26 ms every 1.3 s. ZGC stays.

| Collector | `client-io` threads | Site CPU | `client-io` | Update p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| ZGC | 4 | 2.42 | 1.22 | 119.6 | 3.5 |
| Shenandoah, huge pages | 4 | 2.52 | 1.26 | 119.8 | 3.5 |
| ZGC | 2 | 2.24 | 1.03 | 117.7 | 2.6 |
| Shenandoah, huge pages | 2 | 2.34 | 1.07 | 122.9 | 4.2 |

## Two event loops or four

Two loops save 15% of their CPU, and about 1 ms of read p99. But they cap a site at two cores of statements, and on the
slowest machine, with a cold cache, they saturated: its read p99 was 1.9 s. The default stays at half the cores, and
`client.io_threads` lowers it.

## What is left in the tail

A per-second record of one far site, with 124 ms of network delay, showed an update p99 of 134 to 141 ms and a read p99 of
2 to 5 ms in most seconds. Collections were not visible in it. Two things were:

- A flush takes most of a core for 2 s, and raises the read p99 to about 10 ms.
- At the end of a compaction the update p99 rose to 195-235 ms while reads were unaffected, so the log's fsync was slow.
  All sites compacted in the same seconds, which leaves no fast majority.

The update p99 of the whole cluster is about the 95th percentile of the two far sites, so one slow machine there decides it.
With a machine 1.5 times slower than the rest at site 8, two runs of over 2 minutes gave 146 and 169 ms. We replaced that machine, and
moved the data from a loop device to the machines' own disks. The next four runs, of 22 s, gave 132 to 136 ms.

## Longer runs

With compactions [staggered between the sites](compaction-pacing.md), 10 minutes on a store that had outgrown the range
cache (scale 4 and 6 million sales, after a restart) gave an update p99 of 151 ms and a maximum of 273 ms. `client-io` took
1.5 to 2.0 cores there, against 1.1 to 1.4 with everything cached. In 30 minutes from a fresh load, these were the means of
each second's update p99, in ms:

| Minutes | Site 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14 to 16 | 79 | 118 | 126 | 114 | 124 | 112 | 113 | 134 | 142 |
| 20 to 22 | 81 | 121 | 132 | 115 | 128 | 111 | 132 | 179 | 163 |

All sites hold the same data, so its growth would have slowed all nine. Over the whole run the hosts took 0.63 and 0.31 core
from sites 8 and 9, and at most 0.21 from the others. We did not record that by the minute.

## The total over `baseline`

Nine sites on one otherwise idle machine of 32 cores, `peak` at 20,000 updates/s and 20,000 reads/s, scale 0.5, 25 s of
warm-up and 15 s measured. The commits alternated, each with its own generator. All checks passed.

| | `baseline` | f49a3f4 |
| --- | --- | --- |
| Commits/s | 15,582, 15,718, 15,730 | 18,327, 18,388, 18,381 |
| `sell_inventory` commits/s, of 4,000 | 1,180, 1,367, 1,367 | all |
| Failed updates | 17%, 14%, 14% | none |
| Update p50, ms | 4,813, 4,633, 4,612 | 113, 114, 114 |
| Update p99, ms | infinite | 155, 174, 218 |
| Read p99, ms | 2,601, 123, 98 | 55, 148, 290 |

That read p99 is far above the 6 ms that [a warm cluster](../measurements/one-machine.md) once gave, and `ordo demo` had become worse in the
same way. It was the generator, not the sites: the old generator measured 2.8 ms against the same processes. One process that
drives nine lightly loaded sites pays for a wake-up with most requests, so its event loops ran at over 70% and fell behind. It now
starts a loop for each site, up to a quarter of the cores. A generator for one site is unchanged. The table above was not repeated.

| 7,000 updates/s and 14,000 reads/s; alternating runs of 8 s | Generator, cores | Update p99, ms | Read p99, ms |
| --- | --- | --- | --- |
| 3 loops | 2.2, 2.1 | 169, 155 | 223, 63 |
| 8 loops | 3.2, 3.3, 3.2 | 131, 131, 133 | 1.2, 1.5, 2.4 |
