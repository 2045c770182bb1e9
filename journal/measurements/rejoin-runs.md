# Rejoins and restarts on nine machines

[The last section](#at-the-peak) has the runs behind [the figures of 0.2.0](earlier-releases-at-40-gb.md). All others predate 601185d, and so the
[table reader](../decisions/table-reader.md) and the [pacing of transfers](../decisions/state-transfer.md#pacing-by-the-donors-latency).

## Copying the full data set under load

The full rail data set is 100 million seats and 164 million bookings: 41 GB of keys and values, and 20.2 GB on disk.
Importing it took 816 s on 8 cores.

Nine virtual machines of 8 cores ran one site each, with the delay matrix and `memory.budget = 14GB`. Each had 16 GB of
usable memory, which left about 6 GB of page cache. Sites 1 to 8 served `peak` at 20,000 updates/s with 20,000 reads/s,
from a generator on each machine. Site 9 started empty and copied from site 8. Each case ran once.

| | 40 ms round trip, no cap | 160 ms round trip, 1 Gbit/s cap |
| --- | --- | --- |
| From start to active | 285 s | 310 s |
| Copy | 21.2 GB at 91 MB/s | 22.1 GB at 88 MB/s, which is 70% of the cap |
| Catch-up | 40 s, at 6 times the live rate | 47 s, at 6 times the live rate |
| Update p99 of the other sites, before and during | 155, 152 ms | 148, 202 ms |
| The same at the donor | 167, 165 ms | 164, 323 ms |
| Slowest update | 268 ms | 467 ms |
| Failed updates; failed reads | 0; 0 | 0; 62,559, all at the donor |
| `ordo verify` afterwards | 9 of 9 match on 444 million keys and 43.6 GB | 9 of 9 match on 455 million keys and 45.0 GB |
| The workload's checks at the joiner | Pass, for 7.8 million bookings | Pass, for 13.3 million bookings |

- The virtual network itself carries only about 1 Gbit/s, and limited both copies. The link also carries the live stream,
  and in the second case 11% of the copy's bytes were retransmitted.
- In the first case the load ended 28 s before the site was active.
- In the second case the donor was overloaded for the copy's last 35 s and for 65 s after it, during two large compactions.
  Both copies ran at a fixed rate.
- `ordo verify` took 14 and 13 minutes; the fastest sites needed 9.
- With 45,000 reads/s and cold caches, one of these machines could not keep up. 200,000 reads/s were not tried on this data.

## A restart at the peak

On the same machines with all their memory, eight sites served `peak` at scale 1, each with its share of 20,000 updates/s
and 200,000 reads/s. Three of them were killed at once, lost their page cache, and started again after 3 s.

| | six restarts |
| --- | --- |
| From start to active | 9.9 to 12.6 s |
| Catch-up | 4 to 6 times the live rate |

A restarted site's update p99 fell below 300 ms about 5 s after it was active. If all sites start at once and get that load
from the first instant, the machines saturate: with the archive's ahead-of-time cache, the update p99 of the first 10 s was
844, 896 and 3,164 ms, and the median read took 1.6 to 2.7 s. Without the cache, up to 2% of the updates were refused.

## An hour's absence

Nine virtual machines of 4 cores and 16 GB ran one site each, with the delay matrix and `memory.budget = 10GB`. They
started from `import-rail-data.sh 20`: 100 million seats and 20 million bookings, 4.2 GB on disk. Site 9 was killed, and
started again 63 minutes later behind a 1 Gbit/s cap. For 60 of those minutes, and during the rejoin, the other eight
were offered `peak` at 20,000 updates/s with 8,000 reads/s, by a generator on each machine. This ran once.

| at each of the other sites | after 15 min | after 30 min | after 60 min |
| --- | --- | --- | --- |
| Log | 2,145 MB | 2,145 MB | 2,145 MB |
| Resident memory | 6.8 to 6.9 GB | 6.8 to 7.0 GB | 7.2 GB |
| Rows on disk | 6.2 to 6.6 GB | 8.4 to 8.9 GB | 12.5 to 13.0 GB |

Half of the memory's growth is in table indexes and filters, which [grow with the data](../../docs/internals/storage.md#limits).

| the rejoin | |
| --- | --- |
| From start to active | 172 s |
| Copy | 13.5 GB in 120 s: 903 Mbit/s |
| Catch-up | 42 s, at 3.9 times the live rate |
| `ordo verify` afterwards, begun under load | 9 of 9 sites match on 235 million keys and 18.6 GB, in 320 s |

These machines were too small for the load, and the rows outgrew their page cache: the two that were metered were 82 and
87% busy. Over the hour, 17,600 updates/s committed with a median of 161 ms, and 3.8% failed by a timeout or as overload,
most of them at two sites. During the rejoin 1.2% failed, against 0.03% in the 40 s before it, and 5% at the donor. The copy
ran at a fixed rate.

The workload's checks did not finish in the time available for this run.

## At the peak

Eight sites on busy hosts had their full share of updates and reads. Site 9 started empty and copied 15 GB from site 8, at a round trip of 40 ms. The
transfer's code had not changed since the run of 302 s, which had 20.5 GB and faults during the copy. A second donor, and a second checkpoint in
place of the catch-up, were planned and not needed.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| From start to ready | 96 s | 127 s | 99 s |
| Mean of each second's update p99 at all eight sites, before and during | Not merged | 138, 144 ms | 140, 144 ms |
| The same at the donor | About 150, 154 ms | 142, 153 ms | 143, 152 ms |
| Failed updates; failed reads | 0; 5,993 | 0; 0 | 0; 0 |

- Run 1 copied at 188 MB/s, near `transfer.rate`, and caught up in 11 s. At 90 MB/s the copy alone would take 166 s.
- Its failed reads were all at site 3, which had no part in the copy. Their time was not kept.
- In run 2 the load ended 12 s before the site was ready.
- The donor's read p99 rose from about 2 ms to about 12 ms in run 1, and to 178 ms in its worst second. The pacer watches only commits.
