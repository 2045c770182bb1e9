# The peak at 40 GB on nine machines

Earlier headline figures came from data that fits in the cache. At 40 GB, 601185d did not carry the reads.
[table-reader.md](../decisions/table-reader.md) has the change; this entry has the runs on nine machines that
[the summary](earlier-releases-at-40-gb.md) does not.

We used three sets of nine machines, A, B and C, often at the same time. Time taken by the hosts appeared on one machine at
first, and on three or four later. Our own sets may have shared hosts; we could not tell. These letters are not those of the summary.
Latencies are in ms.

| Set | Commit | Load | Update p50, p99, p99.9 | Reads | Cores of a site |
| --- | --- | --- | --- | --- | --- |
| A | 601185d | Peak, 60 s | 136, 211, 264 | 25% failed | 4.3 |
| A | 428e865, with the table reader | Peak, 40 s | 121, 167, 196 | p99 177 | 3.3 |
| A | dd0a161 | Peak, 30 s | 123, 161, 195 | p99 124 | 3.3 |
| A | 601185d | Peak, 30 s | 136, 243, 326 | 28% failed | 4.3 |
| A | e830a95 | Peak, 30 s | 131, 187, 216 | p99 1,790 | 3.5 |
| A | 601185d | Peak, 30 s | 135, 245, 333 | 27% failed | 4.0 at site 1 |
| C | 88ba45c | Peak, 30 s | 119, 177, 224 | p99 213 | 3.5 at site 1 |
| C | 88ba45c | Peak, three of 60 s | 125 to 128, 172 to 178, 201 to 203 | p99 109 to 155 | 3.4 |
| A | 428e865 | 60,000 updates/s alone | 122, 166, 211 | | 3.0 |
| A | dd0a161 | 100,000 alone | 1.8% refused | | 3.6 to 5.4 |
| A | 601185d | `storm`, 50,000 alone | 126, 205, 263 | | 2.2 to 3.2 |
| A | 01d252f | The same | 130, 257, 331 | | 2.4 to 3.4 |

One more run of 601185d was void, because two generators ran on five machines.

## Where the CPU goes now

At 428e865, in cores: client event loops 2.05, protocol 0.32, write-behind 0.24, apply 0.16, workers 0.14, log 0.11. Workers had
taken 1.5. A request costs an event loop about 75 µs. Decompression was 0.5 cores, and no other single function over 0.08.
The machines keep 2 to 3 cores idle, yet the generator itself wakes 3 to 14 ms late at the p99 on all but the fastest one.

## What did not help

| Attempt | Result |
| --- | --- |
| 8 client event loops instead of 4, alternately on C | Update p99 173 and 169 against 171 and 172; read p99 61 and 54 against 60 and 89. The default stays |
| 3 event loops, at one site | The same CPU |
| Generational Shenandoah, G1 or ZGC with transparent huge pages, at one site each | 2.0 to 2.2 cores in the event loops, as without. These kernels give shared memory, and so ZGC's heap, no huge pages |
| LZ4 for narrow rows (the import of set C) | Event loops at 1.8 to 2.1 cores. The expected 0.3 cores are within the difference between sets, and the larger files cause more disk reads |

## Fifteen minutes

Set B ran the peak at dd0a161. Resident memory at site 1 was 5.18 GB after two minutes and 5.36 GB after sixteen. The median of
each second's update p99 was 107 to 216 ms by site, and one saturated machine failed 29% of its reads. From minute 13 updates got
53100: the disks had 4.6 GB free at the start, and new rows and compactions took them below the reserve of 1 GB. An hour needs a
smaller import or larger disks, and was not run. Neither was the run with 16 GB of memory.

## A fault that only the full size showed

After all sites were stopped and started, two that were seven entries behind discarded their rows for a copy. A restarted site
had not announced the part of its log before its applied state. On small data such a copy takes a second, and nobody had noticed.
cd97c1d fixed it.

## From 175 to 140 ms

The peak on set A of the summary, one run of 25 to 30 s for each figure unless noted. The hosts' load drifted between the rows.

| Commit | What it adds | Update p99 | Read p99 | Cores of a site |
| --- | --- | --- | --- | --- |
| 67d8071, 200 s | Nothing: it read the old import of 21 GB | 173 | 658 | 2.8 to 3.4 |
| 619b78f | [Rows compressed one by one](../decisions/value-compression.md), [a cheaper write path](../decisions/write-path.md), and updates that overtake queries, in the site and in the generator | 143, 141 | 57, 21 | 2.0 to 3.1 |
| f9396973 | [Event loops for updates](../decisions/client-event-loops.md), in the site and in the generator | 155, 141 | 901, 84 | |
| ecd4c50a | Half the working heap | 145, 136, 139 | 67, 16, 26 | |
| 11f623d9, 100 s, with the collector's log | A raised priority for the generator's updates | 137, 136 | 15, 9 | |

Nearly all of the gain is in the second row, whose parts we did not separate on nine machines. With 15 GB of files, disk reads fell from 350-750 to
mostly under 100 a second, and the workers left the profile.

| Attempt that did not help | Result |
| --- | --- |
| Pinning each event loop to a core, keeping the other threads off those cores, or nice -5 for loops and generator; phases of 10 s in the first run | With 2.5 cores idle, the loops waited 1 to 1.5 cores' worth in the run queue. All three together halved that, and cut the read p99 from 47-1,454 to 23-100 ms. The update p99 stayed at 157 to 188 |
| Intervals of 2 ms for batches and seqnos, twice in turn | 0.15 core less in the site and as much in the virtual network; p99 143 and 144 against 143 and 141 |
| No speculative traps in the compiler (`-XX:PerMethodTrapLimit=0`), at four of nine sites | A tenth of the deoptimizations, but 3.0 to 3.9 cores against 2.5 to 3.2 |

## Stalls that we did not explain

Twelve of 18 replicas had a read p99 over 90 ms. The two whose seconds we looked at had a p99 of 2 to 4 ms, except for single stalls of 0.1 to 0.45 s.
In four of the twelve final runs at the peak, we found a stall of 0.3 to 0.9 s, 70 to 100 s after the load began, while no generator was late. Under the
sequencer it delayed one site's clients, and under timestamps all. Two further runs on nine machines and one on a single machine logged collections,
safepoints and deoptimizations, but did not stall. The suspects are the first deoptimization of a hot path, the heap's growth beyond its
pre-touched part, and the hosts.
