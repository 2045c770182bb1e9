# Nine sites on one machine

Does a [local cluster](../../docs/guides/local-cluster.md) carry 20,000 updates/s, how much of its latency is the emulator's,
and what does a further site cost?

## Method

One virtual machine with 32 cores of an AMD EPYC and 126 GiB ran the sites, the link emulator and the generator, and
nothing else. Its host was shared. Settings are the defaults: fsync, checksums, TLS and the rail delay matrix.
The tag `baseline` (e8f8b7b) and commit 9f77842 ran alternately, three times each, each with its own generator and on
a new cluster. No run was discarded.

```sh
./ordo cluster start --data-dir DIR --sites 9
./ordo bench load    --data-dir DIR --scale 0.5
./ordo bench run     --data-dir DIR --workload uniform --rate 20000 --read-rate 20000 --warm-up 25 --duration 15
./ordo bench check   --data-dir DIR
./ordo cluster stop  --data-dir DIR
```

The reads are a tenth of the main job's. CPU is user plus system time from `/proc/PID/stat` over the measured period.
Latencies are in ms. The emulator's lateness comes from the last 10 s reports in `DIR/emulator.log` before the measured
period ended, so it also covers some seconds before that period.

## `uniform` at 20,000 updates/s and 20,000 reads/s

| Run | Commits/s | Aborts | Update p50 | p99 | p99.9 | Read p50 | p99 | Cores a site | Host CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` 1 | 19,001 | 3,646 | 144.3 | 2,068.5 | 2,381.8 | 0.77 | 63.3 | 1.91 | 50.5 |
| `baseline` 2 | 18,959 | 3,237 | 136.6 | 260.7 | 355.1 | 0.81 | 1,275.9 | 1.85 | 81.4 |
| `baseline` 3 | 19,010 | 3,284 | 134.5 | 212.1 | 321.5 | 0.68 | 120.4 | 1.85 | 46.8 |
| 9f77842 1 | 19,004 | 66 | 126.3 | 183.6 | 233.6 | 0.57 | 13.0 | 1.87 | 8.0 |
| 9f77842 2 | 18,966 | 57 | 124.4 | 201.5 | 263.2 | 0.55 | 35.7 | 1.85 | 13.2 |
| 9f77842 3 | 18,945 | 59 | 121.9 | 181.8 | 227.2 | 0.53 | 16.2 | 1.87 | 6.3 |

No request failed, and every check passed. The other 5% of the updates were refusals, which matched no row.

- Both commits carry the rate, with the same CPU. The median run's update p99 fell from 261 to 184 ms, and its read p99
  from 120 to 16 ms. The ranges do not overlap.
- The read p99 of 13 to 36 ms misses the target of 2 ms.
- In both commits the generator had a growing heap, which can stall it, and its stalls count as latency. Later commits
  pre-touch that heap; these runs were not repeated with it.
- The last column is the time that the virtual cores waited for the host's, from the cluster's start to the end of the
  run, including the further measurements below. It was higher in every `baseline` run. We did not find out whether
  that commit causes it, for example by [its growing heap](measuring-on-virtual-machines.md), so part of the
  difference in latency may be the host's.

## Median update latency by site

Site 1 was the sequencer. The unloaded run and `peak` followed run 1 of 9f77842 on the same cluster, with warm JVMs.

| Site | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Network delay | 66 | 106 | 116 | 100 | 112 | 100 | 100 | 124 | 124 |
| Unloaded | 69.1 | 109.4 | 119.4 | 103.3 | 115.1 | 103.4 | 103.4 | 127.4 | 127.4 |
| `peak` | 77.2 | 118.9 | 128.8 | 113.7 | 122.5 | 113.5 | 111.7 | 138.1 | 135.9 |
| `uniform`, 9f77842 1 | 81.4 | 123.4 | 133.5 | 120.2 | 127.2 | 119.0 | 115.8 | 143.1 | 140.3 |
| `uniform`, 9f77842 2 | 80.1 | 121.2 | 133.4 | 117.3 | 127.7 | 117.6 | 114.7 | 139.1 | 138.2 |
| `uniform`, 9f77842 3 | 77.2 | 119.0 | 130.9 | 114.7 | 124.9 | 114.4 | 112.6 | 137.6 | 137.0 |
| `uniform`, `baseline` 1 | 89.2 | 137.2 | 818.7 | 130.3 | 170.1 | 150.4 | 127.4 | 166.4 | 481.0 |
| `uniform`, `baseline` 2 | 87.5 | 133.8 | 141.6 | 128.7 | 142.7 | 125.7 | 127.3 | 154.4 | 151.0 |
| `uniform`, `baseline` 3 | 88.1 | 131.7 | 141.8 | 128.9 | 139.8 | 125.2 | 122.5 | 149.9 | 149.6 |

Unloaded is one run of `uniform` for 12 s without reads, at a nominal 180 updates/s, of which 168/s arrived. Every site
is 3.1 to 3.4 ms above its network delay, within the target of 5 ms. At 20,000 updates/s, 9f77842 is 11 to 20 ms above.

`peak` is one run of 10 s, after 6 s of warm-up, at 20,000 updates/s and 20,000 reads/s. Updates had a p50 of 118.5 and
a p99 of 162.0 ms, reads 0.53 and 5.92 ms, with 32 aborts and no failure. It committed 17,727/s. The other 11% were
refusals, more than on new data, because the tables were not reloaded after `uniform`.

## The emulator's own error

How late it wrote a segment, in ms. A range covers the reports of all three runs, two from each.

| Load | p50 | p99 | Maximum | Its cores |
| --- | --- | --- | --- | --- |
| Unloaded | 0.18 | 0.56 | 3.3 | 0.83 |
| `uniform`, `baseline` | 0.66 to 0.98 | 13.8 to 20.1 | 62 | 1.09 to 1.16 |
| `uniform`, 9f77842 | 0.78 to 1.12 | 7.8 to 16.9 | 58 | 1.29 to 1.46 |
| `peak` | 0.98 | 5.7 | 17 | 1.58 |

A commit crosses up to three links in sequence. So under this load the emulator adds an estimated 2 to 3 ms to the
median, and a link's p99 is 6 to 20 ms late. These runs cannot separate Ordo's tail from the emulator's: the update p99
on one machine overstates what exact links would give. Reads do not pass through the emulator.

## Cost by number of sites

Commit 9f77842, `peak` at 5,000 updates/s in total and no reads, scale 0.1, 15 s of warm-up and 8 s measured. One run
each, on a new cluster. No request failed, and every check passed.

| Sites | Commits/s | Aborts | p50 | p99 | Cores a site, mean | Busiest site | Emulator's cores | Its lateness, p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 4,770 | 8 | 54.8 | 68.4 | 1.24 | 1.34 | 0.36 | 0.19 | 0.64 |
| 5 | 4,717 | 13 | 99.3 | 104.3 | 1.14 | 1.20 | 0.65 | 0.35 | 1.00 |
| 9 | 4,705 | 10 | 112.5 | 133.6 | 1.16 | 1.32 | 1.94 | 0.47 | 2.78 |
| 15 | 4,727 | 10 | 110.7 | 142.1 | 1.24 | 1.33 | 3.13 | 1.18 | 9.98 |

- At a fixed total rate a site's CPU is about constant, so the cluster's grows in proportion to the sites: 3.7, 5.7, 10.4
  and 18.6 cores. Each site serves fewer clients and more peers, and applies every transaction.
- These JVMs were under a minute old, so the CPU probably includes JIT compilation. It is no cost for each transaction:
  four times the updates, with the reads, took only 1.6 times the CPU.
- Latency follows the geography, which differs between the rows. A smaller cluster takes the first sites of the matrix,
  and sites 10 to 15 repeat sites 1 to 6. With 3 sites, the sequencer was site 2.
