# Packets and wake-ups on the commit path

## Problem

At 20,000 updates/s without reads, a site sent 9,000 to 13,000 packets a second and used 1.9 to 2.4 cores, and capacity was
40,000/s. Certifying and applying was a tenth of that CPU. The rest of the commit path is a fixed cost for each interval of
1 ms: a payload and an ack to each of 8 peers, an fsync, and a dozen thread wake-ups.

The floor for packets is the payload: 2,222 transactions of about 200 bytes fill 350 datagrams a second on each link, so
2,800 a site.

## Method

Nine virtual machines of 8 cores with the delay matrix, each with its site and its generator. A temporary patch switched
each change at run time, so that variants alternated in phases of 7 or 8 s on the same warm processes. CPU and packets are
means over the sites. "Idle" is the machine's, so it also counts the virtual network and the disk. A p99 is the median of
the phase's seconds. "Excess" is a site's median latency above its network delay, for the median site.

## Each change

`peak` at 20,000/s without reads, two rounds. Each row adds to the one above.

| Variant | Packets sent/s | Protocol, timer and apply threads, cores | Idle cores | p99, ms |
| --- | --- | --- | --- | --- |
| Every frame sent at once | 12,742*, 11,961 | 0.74*, 0.70 | 3.80*, 3.98 | 150*, 143 |
| Frames held on links with slack | 9,336*, 6,917 | 0.76*, 0.66 | 3.99*, 4.33 | 145*, 139 |
| Batches built on the protocol thread, with the ack | 7,665*, 6,472 | 0.67*, 0.60 | 4.01*, 4.56 | 144*, 139 |
| Commits completed on the apply thread | 6,186, 6,490 | 0.56, 0.53 | 4.30, 4.52 | 145, 139 |

\* With the progress reports described below, which ended during the first round. The first row is not the released code,
which also spaced its acks 1 ms apart.

With 200,000 reads/s, three rounds, the second and third changes together: 10,400 to 10,500 packets/s became 6,000 to
6,200, idle cores rose from 2.8-3.0 to 3.2-3.3, and the p99 went from 153, 151 and 157 ms to 142, 146 and 150 ms.

- **Slack.** On the rail matrix only 3 to 6 of a site's 8 links carry something urgent. A payload reaches most peers 15 to
  90 ms before its seqno, and most acks arrive 10 to 60 ms before or after the one that completes the majority. Dropping the
  late acks would save little more, and they are what hides a slow or dead site. Seqnos are urgent at seven of the eight
  followers, so they are never held. The price: a crashed origin's last 8 ms of payloads have to be fetched.
- **Batches with the ack.** A batch cost three wake-ups: the timer thread twice, then the protocol thread. Now the protocol
  thread collects it when an fsync completes, so the ack and the payload share a datagram.
- **Progress reports.** The profile showed the protocol thread waking the timer thread for peer messages, although no
  client spanned sites. One did: an idle set-up connection of the generator, for its first minute. Any such client, a
  monitor for example, made each publication send a report to every origin. That was 2,400 packets/s and 0.1 core in the
  second row. The origin now asks for a report, through the order, only behind a commit that will wait for it.

## Intervals against latency

The intervals of batches and seqnos, changed together. Three rounds each.

| Load | Interval | Excess, ms | p99, ms | Packets sent/s | Idle cores |
| --- | --- | --- | --- | --- | --- |
| 20,000/s | 0.5 ms | 4.1, 4.5, 3.6 | 134, 133, 131 | 8,700 | 4.3, 4.5, 4.5 |
| | 1 ms | 4.8, 4.1, 5.3 | 146 (compaction), 133, 134 | 6,600 | 4.7, 4.7, 4.8 |
| | 2 ms | 6.9, 5.1, 5.7 | 135, 133, 131 | 5,000 | 4.9, 5.1, 5.3 |
| With 200,000 reads/s | 1 ms | 7.8, 6.4, 6.5 | 142, 146, 150 | 6,100 | 3.2, 3.2, 3.3 |
| | 2 ms | 8.1, 7.7, 6.5 | 136, 143, 154 | 4,900 | 3.5, 3.4, 3.6 |
| | 4 ms | 9.1, 9.7, 9.2 | 138, 154, 150 | 4,000 | 4.0, 3.6, 3.8 |

Each doubling frees 0.3 core and adds 0.5 to 2 ms to the median; the p99 does not tell them apart. The peak keeps 1 ms,
because 2 ms misses the 5 ms for the median. Near capacity the core is worth more: `storm` at 80,000/s had 60,000, 36,000
and 30,000 failed requests in 5 s at 1 ms, and 13,000, 21,000 and 19,000 at 4 ms. So the interval follows the log's growth,
from 1 to 4 ms. A closed loop on a local network would lose throughput that way, hence the bound by the network's latency.

## Headroom

Only the two coast sites set the p99, so from 2 MB/s the other sites' batches, and the fsyncs and acks that no coast site waits for, are up to 4 intervals apart.
In the simulation, with unpaced submissions, the slowest commit stays within 129 ms. **The CPU gain is not measured;** the table above suggests up to 0.3 core a site.
An unsmoothed load took the burst after a congestion for the peak, and slowed the draining. `sendmmsg` was not built: the system call's entry was a tenth of a send in a profile.

## Compression against CPU

| Load | LZ4 | Sent by a site, Mbit/s | Protocol and decode threads, cores | Excess, ms |
| --- | --- | --- | --- | --- |
| `peak`, 20,000/s | on | 37, 36, 35 | 0.42, 0.44, 0.42 | 4.8, 4.1, 5.3 |
| | off | 63, 61, 59 | 0.34, 0.34, 0.36, and under 0.04 for decode | 6.9, 5.6, 6.0 |
| `storm`, 70,000/s offered | on | 102, 103 | 0.41, 0.38 | |
| | off | 279, 266 | 0.42, 0.36 | |

LZ4 costs about 0.05 core, and the larger stream costs as much in encryption, packets and log writes. Nobody should turn it
off, so there is no switch. The uncompressed variant needs no commit of its own: it is the format of small batches, and
raising `MIN_COMPRESSED_BYTES` selects it.

## Near capacity

At 70,000 to 100,000/s the slowest machines refused their clients with 1 to 2 cores idle. Their apply thread ran for 60 to 70%
of the time, and waited in the run queue for most of the rest. `storm` at 85,000/s, failed requests in 6 s:

| Nice values | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| All 0 | 35,832 | 32,831 | 71,801 |
| Protocol, log writer, decode and apply at -10 | 556 | 1,721 | 10,621 |
| Compaction and the compiler at 10 | 0 | 36,863 | 65,004 |
| Both | 0 | 0 | 32,251 |

Compactions came and went during these phases, and happened to be heaviest in the first row. In round 3 the first two rows
had the same. The site takes the second row, where it is permitted to.

A lagging site also spent 0.5 core on garbage collection, against 0.15 on the others, because it held its whole backlog in
decoded form.
We first limited decoding to 4,096 entries ahead of the apply thread, and the lagging sites of the next run
spent 0.26 to 0.28 core. But the longer intervals then made entries four times as large, and a lagging site was back at
0.96 core. The limit is now 4 MiB. Store changes and a replaced machine lie between these runs, so its own gain is not
isolated. Reviewing it showed two ways to wait for ever on an undecoded entry, before a publication and at a shutdown.

Runs of 60 s at scale 2 without reads, with `--first-seat`, one each. After the first three we replaced the machine of site 9,
whose host took up to 1.9 cores from it. The second `peak` also had a warm-up at half the rate, which the first lacked. The
workload's row checks were not run to the end on any data set of this entry.

| Workload | Offered | Failed | p50, ms | p99, ms | Site CPU, cores | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 80,000 | 8% | 126 | infinite | 3.7 | Site 9; the others' p99 was at most 224 ms |
| `storm` | 70,000 | none | 129 | 2,257 | 3.5 | Site 9; the others' at most 246 ms |
| `uniform` | 70,000 | none | 117 | 184 | 3.2 | Within capacity, but 15% of the updates matched no row |
| `peak` | 80,000 | none | 127 | 210 | 3.5 | Within capacity |
| `storm` | 80,000 | none | 135 | 1,364 | 3.8 | Site 8, whose host took half a core; the others' at most 390 ms |
| `peak` | 100,000 | 1.9% | 153 | infinite | 4.2 | Site 6 refused; the others' at most 717 ms |

No single stage is the limit now. On the slowest machine at 100,000/s, the site takes 5.0 cores, of which the commit path has
about 1.2, clients 1.2, the store 1.9 and the collector 0.5. The generator and the virtual network take 2.2 more.

## Other stalls

- **A large transaction** of a million rows stalls other commits for 0.42 to 0.75 s on one site, in 14 trials with and without
  load. Inserting into the overlay is 70 to 87% of that, so certifying the chunks in parallel would gain little, and was not
  built. The remedy would be to build the overlay's index while the chunks arrive, at the price of holding every pending
  transaction in memory at every site.
- **`client-rmw`** was not changed. Its 16,000 retries a second cost a site 0.5 core and its generator 0.15. `sell_seat` had a
  p99 of 573 and 152 ms, against 141 ms in `peak` between them. The first run included the compilation of the abort path, on
  a machine that lost 1.9 cores to its host.

## What did not help

| Attempt | Result |
| --- | --- |
| Handing entries to the apply thread at most every 0.7 ms | No change: stability already advances about once an interval |
| Sleeping 0.2 ms after each flush, to read several packets in one wake-up | 0.01 core |
| Large batches over TCP on links without loss, at 70,000/s | 3,700 to 5,400 packets/s instead of 11,000, but no CPU beyond the noise. It would stall at the first loss |
| Shenandoah with huge pages, in `ApplyBenchmark` | 6.6 and 10.7 µs a transaction against ZGC's 7.0 and 7.5, on a busy machine |

Not tried: an fsync without the second dirty page for the sync mark. The whole log writer takes 0.1 to 0.2 core at the peak.
