# Releases 0.2.0 and 0.3.0 at 40 GB

Figures for [the rail benchmark](../../docs/guides/benchmark.md) **at 40 GB**, with the defaults: fsync, checksums and encryption between sites.
[testing.md](../../docs/internals/testing.md) has the results of the fault tests. The journal has [further runs](full-size-runs.md), and
[the cost of more sites or connections](figures-on-small-data.md) on small data.

## Set-up

Nine virtual machines of 8 cores (AMD EPYC) and 31 GiB, with the delay matrix and an MTU of 60,000. Each runs one site
from the archive, and its own load generator over loopback, both as root. A cluster starts from [an import](../../docs/guides/recovery.md#bulk-import) at
`--scale full`, whose 15 GB of files are read once to warm the page cache.

```sh
ordo bench run --url 'jdbc:postgresql://127.0.0.1:5432/ordo?sslmode=disable' --site-count 9 --first-site N \
    --start-at T --workload peak --rate 20000 --read-rate 200000 --warm-up 40 --duration 60
```

- The hosts are shared and were busy. Machines differ by up to 2 times in speed, and a host took up to 2.4 cores from a
  machine. No machine was replaced. A letter names a set of nine machines.
- At the peak the generator takes about 1 core of each machine, and the virtual network about 1.
- The generator's thread for updates has a raised priority. Its polling adds about 0.6 ms to each read.
- Figures are from `11f623d9`, unless another commit is named. Latencies are in ms.

## The peak: 20,000 updates/s and 200,000 reads/s

Three runs of 60 s on each of two sets, each on a new cluster. The network alone takes 66 to 124 ms, by site.

| | Goal | Set A | Set B |
| --- | --- | --- | --- |
| Update p50 | | 111, 111, 111 | 110, 109, 109 |
| **Update p99** | 135 | **138, 143, 140** | **136, 147, 133** |
| Update p99.9 | 150 | 181, 178, 214 | 160, 1,084, 155 |
| Failed updates or reads | none | none | none |
| Read p50 | | 1.2, 1.3, 1.3 | 1.1, 1.1, 1.0 |
| Read p99 | 5 | 18, 176, 43 | 18, 34, 6 |
| CPU of a site, cores | 2 | 2.2 to 3.5 | 2.3 to 3.1 |

The load is carried, but **the latency and CPU goals are missed**. The tail follows the machines whose threads queue for CPU. In its
first minutes, a site also sometimes stalls for 0.3 to 0.6 s; the cause is not known.

### One hour

One run on set C at `ecd4c50a`, from `--scale 86`, which ended with 39.7 GB of keys and values. `ordo verify` then matched at all sites.

| | Goal | Measured |
| --- | --- | --- |
| Update p50; p99; p99.9 | | 112; 140; 170 |
| A minute's median of its seconds' p99 | No minute's p99 over 150 | 132 to 143 in 57 minutes; 150, 150 and 162 in the others |
| Failures | none | No update; 10,449 of 720 million reads, all at the slowest machine |
| Read p99, by site | | 8 to 201; 2,875 at that machine |
| Resident memory after 5 and 60 minutes | Level | 3.1 GiB; 3.3 to 3.4 GiB |

### Against 0.1.0

Alternately, in runs of 25 s on set D, where one machine lost up to 2.4 cores to its host. Both versions read the files of `601185d`'s
import, which lack the compression of single rows.

| | This version | The same, under 0.1.0's generator | `601185d` |
| --- | --- | --- | --- |
| Update p99 | 170, 174, 167 | 171, 145, 194 | 308, 252, 251 |
| Failed reads | 7%, 4%, none | 0.6%, none, 4% | 22%, 17%, 17% |
| Read p50 | 1.7, 1.3, 1.3 | 0.7, 0.7, 1.0 | 3,586, 50, 24 |

The runs of the middle column followed the others.

### Against 0.2.0

Alternately, with all nine sites and the generator on one virtual machine of 32 cores (AMD EPYC), at half the peak on `--scale 0.2`:
`ordo bench run --workload peak --rate 10000 --read-rate 100000 --duration 25`, after a warm-up of 20 s. No request failed.
The medians of the two builds differ by less than the runs of 0.2.0 do.

| | 0.3.0, at `6384a62` | 0.2.0, at `13a8d40` |
| --- | --- | --- |
| Update p99 at site 8, a farthest one | 135.8, 135.3, 136.1 | 139.1, 134.9, 134.7 |
| Read p99 at the worst site | 11, 37, 23 | 116, 23, 13 |
| CPU time with the load and the warm-up, in seconds | 2,892, 2,782, 2,945 | 2,974, 2,878, 2,932 |
| CPU time lost to the host, in seconds | 3, 5, 5 | 303, 11, 30 |

## Other loads

One run each.

| Load | Set | Duration | Update p50; p99 | Failures |
| --- | --- | --- | --- | --- |
| 40,000 updates/s and 400,000 reads/s | B | 60 s | 118; 156 | 1.1% of reads |
| | A, `ecd4c50a` | 60 s | 130; 413 | 6% of reads, at one machine |
| 100,000 updates/s alone | B | 60 s | 135; 214 | none |
| | A, `ecd4c50a` | 60 s | 147; infinite | 5%, at one machine |
| `storm` at 50,000/s alone | B | 25 s | 117; 168 | none |
| The peak with 16 GB of memory | A | 60 s | 113; 149 | 5% of reads, at two machines |
| The peak with TLS from the clients | A, `ecd4c50a` | 30 s | 116; 143 | none |
| `client-rmw` at the peak, with an [escrow column](../../docs/guides/hot-rows.md#escrow-columns); two runs | A, `ecd4c50a` | 25 s | 113; 139 and 114; 143 | none |
| `peak` before each of those | | 25 s | 112; 136 and 113; 139 | none |
| `client-rmw` without the column | `88ba45c` | 15 s | | 66% of hot sales |

The goals of twice the peak, and of no failure with 16 GB, are **missed**. 100,000 updates/s need nine machines without a slow one.

The `client-rmw` figures correspond to `ordo.row_locks = off`. By default its `FOR UPDATE` takes a second commit latency: on one
machine at half the peak, the hot sales' [p99 is 269 to 277 ms](checkout-and-opening-baseline.md).

### Jobs beside the peak

Site 2 ran each job for 20 to 40 s, on set A at `ecd4c50a`. The index build and `verify` were cancelled after 25 s. The goal is a rise of at
most 10%, which the median second meets and the worst does not.

| Update p99 of all sites | None | 40 reports | Purge | Index build | Backup | `verify` | Transactions of a million rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median second | 137 | 144 | 145 | 147 | 141 | 141 | 242 |
| Worst second | 150 | 692 | 782 | 249 | 191 | 178 | 7,147 updates got 53000 |

## Failures at the peak

Three runs each, on other sets and on commits shortly before `11f623d9`. "Worst second" is the update p99 at the running sites.

| Case | Figure | Goal | Runs |
| --- | --- | --- | --- |
| The sequencer is killed | Worst second | 400 | 544, 520, 522 |
| All that the sequencer sends is lost | Worst second | 550 | 540, 548, 540 |
| A killed site starts again | Until it is ready | 10 s | 7.2, 8.1, 7.3 s |
| | Its worst commit p99 in the next 10 s, as it measures it | 300 | 232, 223, 323 |
| | Until its generator's queues were empty | | Updates 8 to 10 s, reads 16 to 24 s |
| A rolling restart | Worst second, without each site's first 20 s | 300 | 294, 340, 307 |
| | Further clients with several hosts and request ids, at 450 updates/s: failures; worst second | None; 300 | None; 1,700, 1,900, 1,400 |
| An empty site copies all rows, at a round trip of 40 ms | Until it is ready | 240 s | 96, 127, 99 s |
| | Rise of the donor's update p99 | 10% | 3 to 8% |
| | Failed reads, at a site that had no part in the copy | None | 5,993, 0, 0 |
| Every machine is capped at 24 Mbit/s, 60% of its need | Commits/s | 80% of the links | 8,610 to 8,720, or 72% |
| | Errors | 53000 within 100 ms | Only 53000, but sites refused only after 2 to 20 s, and some never |
| Then at 4 Mbit/s | Commits/s | 80% of the links | 580, 1,040, 1,480, or 29 to 74% |
| | Errors | Only 53000; no view change | Two runs lost leases and had over 500 unknown outcomes; one changed its view |
| At 4 Mbit/s at once | Time without a commit | None | 10 to 12 s |

One such machine cannot carry the clients of two sites at the peak. The journal has the details of
[restarts](../decisions/cold-start.md#at-40-gb-and-the-peak), [failovers](../decisions/failover.md#at-40-gb-and-the-peak),
[rolling restarts](../decisions/rolling-restart.md#at-40-gb), [copies](rejoin-runs.md#at-the-peak) and
[capped links](../decisions/overload-detection.md).

## Timestamp order

The peak with each value of [`broadcast.ordering`](../../docs/internals/broadcast.md#timestamp-order), alternately. The goal for timestamps is a p99 of 118 ms,
which is **missed**, and of 135 ms without the central site.

| `timestamp`, between the runs of the first table | Set A | Set B |
| --- | --- | --- |
| Update p99 | 134, 292, 134 | 794, 130, 131 |
| Update p99.9 | 169, 582, 154 | 1,263, 155, 151 |

In the two bad runs all sites stalled once, for 0.4 and 0.9 s. The next table is from two runs each on set B at `ecd4c50a`. It leaves out
the clients of a busy or failed site.

| Update p99 | `sequencer` | `timestamp` |
| --- | --- | --- |
| No fault: median second | 137, 141 | 130, 127 |
| Four busy processes beside a coast site | 136, 135 | 128, 125 |
| A coast site's clock is 50 ms off | 142, 140 | 128, 126 |
| The central site is down | 159, 167 | 130, 128 |
| 0.1% loss: whole runs of 20 s | 136 | 127, 135 |
| The east site pauses for 1 s: worst second | 148, 159 | 139, 340 |
| It is killed | 205, 146 | 202, 150 |
| A coast site pauses for 1 s | 150, 216 | 367, 369 |
| It is killed | 164, 187 | 373, 352 |
| The sequencer pauses for 1 s | 565, 557 | 651, 721 |
| It is killed | 532, 532 | 578, 537 |

## Replicas

Set A at the peak, with two replicas in each region on 18 more machines, at 44,400 reads/s each. One run of 30 s, shortly before `f9396973`.

| | Goal | Measured |
| --- | --- | --- |
| Reads/s | 1,000,000 | 1,000,000; none failed |
| Read p50 at the replicas | | 0.6 |
| Read p99, by replica | 5 | 2 to 308; over 90 at twelve of them |
| Update p99 | 5% above that without replicas | 165, against 148. One coast site was saturated |
| A site is killed: the slowest read at its two replicas | 1,000 | 123; none failed |

## Smaller measurements

All ran on shared, busy hosts. Each link has the method and the runs.

| Case | Conditions | Result |
| --- | --- | --- |
| [CPU time of a read by primary key](../decisions/value-compression.md#result) | `bench/scripts/one-site.sh keys`; 8 cores; three alternating runs; files in the page cache | 31 to 47 µs with 32 MB of caches, 21 to 37 µs with all rows cached. PostgreSQL 15 with 32 MB: 51 to 92 µs |
| [Size of a compressed value](../decisions/value-compression.md#result) | Samples of rail bookings, English text and JSON | 22 to 40%, at 3 to 7 ns a byte for decoding. The full import takes 15 GB |
| [Updates beside transactions of a million rows](../decisions/write-path.md#large-transactions) | One site at 40 GB, which is also the origin; two runs | The worst second's p99 was 159 and 1,004 ms |
| [CPU time of the change stream](../decisions/change-stream.md) | One site at 10,000 updates/s; three alternating runs | 8 µs a transaction at each site, and 5 µs more at the consumer's |
| [A replica's upstream is killed or paused](../decisions/replicas.md#a-tree) | One machine of 32 cores; up to 1,000 updates/s; no delay on the replicas' links | 0.3 to 0.5 s without a commit; single answers took up to 1.75 s |
| [A site's CPU for its replicas](../decisions/replicas.md#a-tree) | The same machine; one run each | 0.26 cores for a tree of twelve, 0.27 for two |

## Peers

MariaDB 10.11 with Galera, and PostgreSQL 18 with a primary at site 1, quorum replication and reads from local standbys.
These runs used **data that fits in memory**, Ordo at `601185d`, and another set of nine machines. `peers/` holds the settings, and
[the journal](peers.md) the tuning. Neither peer is serializable across sites.

| Commits/s, of 20,000 updates/s beside 200,000 reads/s; runs of 12 s | Ordo | PostgreSQL | Galera |
| --- | --- | --- | --- |
| `peak` | 18,910, 18,933, 19,344 | 5,640, 5,726, 6,287 | 596, 823 |
| `storm` | 19,983 | 936, 964 | 149, 198 |
| `uniform` | 19,363 | 5,651 | 1,238 |
| Updates of `peak` that failed or took over 5 s | none | over 98% | over 99% |

| Capacity without reads, updates/s; runs of 12 to 30 s | PostgreSQL | Galera |
| --- | --- | --- |
| `peak` | 25; not 50 | 25; not 50 |
| `storm` | at least 10 | at least 10 |
| `uniform` | 5,000; not 7,500 | at least 3,000 |
