# Figures on data that fits in the cache, at 601185d

Figures for [the rail benchmark](../../docs/guides/benchmark.md), with the defaults: fsync, checksums and encryption between sites.
Other entries cover [rejoins and restarts](rejoin-runs.md), [single statements](../decisions/sql-executor.md#time-beside-postgresql) and [faults](../decisions/history-checker.md).

## Set-up

Nine virtual machines of 8 cores (AMD EPYC) and 31 GiB, with the delay matrix and an MTU of 60,000. Each runs one site
and its own load generator, over loopback. The sites may raise their threads' priority, as under the systemd unit.

```sh
ordo bench run --url 'jdbc:postgresql://127.0.0.1:5432/ordo?sslmode=disable' --site-count 9 --first-site N \
    --start-at T --workload peak --rate 20000 --read-rate 200000 --warm-up 40 --duration 30
```

- The hosts are shared. Machines differ by up to 2 times in speed, and a host takes up to 1.8 cores from a machine for
  minutes. The figures are from two sets of nine, in each of which one slow machine had been replaced.
- At the peak the generator takes 1.2 cores of each machine, and the virtual network about 1.
- The data is at scale 0.5 to 2 and fits in memory, unless stated.
- The first table is from `peak` as specified. Most other runs use `--first-seat`, in which sales never compete for a seat.
- `bench check` passed, with equal digests at all sites, after the last run of the first table and after the long, hot-row,
  capacity and loss runs.

## The peak: 20,000 updates/s and 200,000 reads/s

The network alone takes 66 to 124 ms, by site. The two versions ran alternately, three times each, on new clusters.

| | Goal | This version | Release 0.1.0 |
| --- | --- | --- | --- |
| Update p50, ms | | 114, 115, 115 | 124, 126, 127 |
| **Update p99, ms** | 139 | **148, 140, 137** | 190, 182, 233 |
| Update p99.9, ms | 175 | 163, 153, 152 | 215, 209, infinite |
| Failed updates | none | none | 0.5% in the third run |
| Read p50, ms | | 0.5 | 1.5 |
| Read p99, ms | 2 | 16, 16, 19 | 370, 178, 1,094 |
| CPU of a site, cores: median and range | 3 | 2.4 (1.4 to 3.1) | 3.2 (2.1 to 3.8) |
| Sent by the sequencer; by another site, Mbit/s | 100 | 45; 36 | |

The update p99 **meets its goal in one run of three**, and the read p99 **misses its goal**. Both follow the slowest machines,
whose threads queue for CPU: by site, the read p99 is 0.6 to 68 ms. Without reads the update p99 is 131 ms, and with
100,000 reads/s it is 133 ms, in one run of 20 s each.

![Latency against load](../images/latency-against-load.svg)

| Median, ms | Site 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Network delay | 66 | 106 | 116 | 100 | 112 | 100 | 100 | 124 | 124 |
| 180 updates/s | 68.9 | 110.7 | 124.6 | 104.9 | 115.6 | 104.3 | 103.3 | 127.2 | 127.5 |
| 20,000 updates/s | 69.2 | 109.9 | 123.8 | 105.0 | 115.6 | 103.6 | 103.5 | 127.2 | 127.4 |
| The same with 200,000 reads/s, in the median run | 69.1 | 115.1 | 127.2 | 109.1 | 115.5 | 112.0 | 103.1 | 129.2 | 128.4 |

Under the full load, four of the nine sites are within the goal of 5 ms. One client that is connected to all nine sites
waits for all of them at each commit: p50 194 ms and p99 233 ms.

### Thirty minutes

One run at scale 4, in which the data grew from 24 to 50 million rows, and outgrew the range cache.

![Latency over 30 minutes](../images/thirty-minutes.svg)

| | Result |
| --- | --- |
| Updates | p50 111 ms, p99 162 ms, p99.9 184 ms, maximum 275 ms. None failed |
| Reads | p50 0.5 ms, p99 31 ms |
| Each second's update p99 | 134 ms in the median for 16 minutes, then 167 ms. The worst second had 206 ms |
| Log | 2,145 MB from the seventh minute |
| Resident memory | 9.5 GB after 7 minutes and 10.3 GB at the end, still rising by 40 MB a minute |

The step after 16 minutes is at sites 8 and 9, and slightly at 7. The other six did not change. The hosts of those two took
the most CPU time, which is the likely cause, but it is not established. The heap and the caches have fixed limits; the run
was too short to show the resident memory reach a constant.

## Hot rows

With 200,000 reads/s. Each is one run of 15 to 20 s.

| Workload | Failed | Aborts | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `storm`, 20,000/s | none | none | 119 | 156 |
| `rebook`, 20,000/s | none | none | 117 | 149 |
| One row, 5,000/s | none | none | 114 | 142 |
| `first-free`: its 1,000 sales/s | none | 0.6% | 117 | 165; all updates 150 |
| `client-rmw`: its 4,000 hot sales/s | 65% | 11 for each commit | | Other types 144 to 164 |

`client-rmw` commits 1,407 hot sales a second, because [a value that the client computes cannot be replayed](../../docs/guides/hot-rows.md).

## Capacity

Without reads, one run of 60 s each. The goal of 100,000 updates/s is **missed**. The slowest one to three machines run out of
CPU and refuse their own clients, while the others keep a p99 under 400 ms.

| Workload | Offered | Commits/s | Failed | p50, ms | p99, ms | Within capacity |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 70,000 | 66,986 | none | 131 | 214 | yes |
| `peak` | 90,000 | 80,982 | 5.9% | 141 | infinite | no |
| `storm` | 70,000 | 69,981 | none | 123 | 232 | yes |
| `storm` | 80,000 | 75,563 | 6.4% | 139 | infinite | no |
| `storm` | 100,000 | 82,541 | 25% | 159 | infinite | no |
| `uniform` | 70,000 | 70,006 | none | 124 | 178 | yes |
| `uniform` | 90,000 | 88,824 | 1.3% | 135 | infinite | no |

Beside 20,000 updates/s, all of 400,000 reads/s are answered, with a p99 of 6 ms to 2.7 s by site. At 600,000, 10% fail. The goal
of 1,000,000 is **missed**: a read costs the generator almost as much CPU as the site, and together they saturate the machine.

## Failures

![Latency while the sequencer is killed](../images/failover.svg)

| Case | Goal | Result |
| --- | --- | --- |
| The sequencer is killed at the peak; the other sites' p99 over that minute | 1 s | 487, 425 and 393 ms. No update failed there, and none took over 811 ms |
| The same, under the new sequencer | 160 ms | 167, 172 and 168 ms, as the median of each second's p99. The update median is then 144 to 148 ms |
| 0.1% packet loss at the peak, on other machines with an MTU of 1,500 | 175 ms | p99 of 147, 153 and 136 ms, and p99.9 of 176, 175 and 187 ms, in runs of 30 s |
| The first 10 s after a start | 300 ms | [0.8 to 3.2 s](rejoin-runs.md#a-restart-at-the-peak) if all sites start at once under the full load |

## How the cost grows

`peak` at 20,000 updates/s without reads, on the first sites of the matrix. One run of 20 s each.

| Sites | 3 | 5 | 9 |
| --- | --- | --- | --- |
| p50; p99, ms | 56; 69 | 101; 123 | 110; 131 |
| CPU of a site, cores | 1.1 to 2.1 | 1.3 to 2.1 | 1.6 to 2.5 |
| Sent by a site, Mbit/s | 21 to 23 | 26 to 31 | 35 to 45 |

| Factor | Cost | Details |
| --- | --- | --- |
| 15 sites, on one machine with release 0.1.0 | The same CPU for each site as with 3 | [journal](one-machine.md#cost-by-number-of-sites) |
| 10 times the connections (52,380) | None measurable | [journal](cost-of-size-and-interface.md) |
| 10 times the seats in a sale, at 10,000 updates/s | p99 from 140 to 165 ms, 2.5 times the CPU | the same |
| Data beyond the range cache (scale 4 and 6 million sales), at the peak | p99 of 151 ms over 10 minutes, 2.9 to 3.7 cores | [journal](../decisions/request-path.md) |
| 40 GB on 16 GB of memory, with 20,000 reads/s | p99 of 148 to 155 ms | [The journal](rejoin-runs.md#copying-the-full-data-set-under-load) |

## On one machine

Nine sites, the link emulator and the generator on 32 cores, with `ordo cluster`. At the load of `ordo demo`, which is `peak`
at 7,000 updates/s and 14,000 reads/s, three runs of 8 s on a warm cluster had an update p99 of 131 to 133 ms and a read
p99 of 1.2 to 2.4 ms. That machine also [carries 20,000 updates/s](../decisions/request-path.md#the-total-over-baseline).
