# The peak at 40 GB on nine machines

Earlier headline figures came from data that fits in the cache. At 40 GB, 601185d did not carry the reads.
[table-reader.md](table-reader.md) has the change; this entry has the runs on nine machines that
[performance.md](../docs/performance.md) does not.

We used three sets of nine machines, A, B and C, often at the same time. Time taken by the hosts appeared on one machine at
first, and on three or four later. Our own sets may have shared hosts; we could not tell. The headline runs are from C, and the
alternating ones from A. Latencies are in ms.

| Set | Commit | Load | Update p50, p99, p99.9 | Reads | Cores of a site |
| --- | --- | --- | --- | --- | --- |
| A | 601185d | Peak, 60 s | 136, 211, 264 | 25% failed | 4.3 |
| A | 428e865, with the table reader | Peak, 40 s | 121, 167, 196 | p99 177 | 3.3 |
| A | dd0a161 | Peak, 30 s | 123, 161, 195 | p99 124 | 3.3 |
| A | 601185d | Peak, 30 s | 136, 243, 326 | 28% failed | 4.3 |
| A | e830a95 | Peak, 30 s | 131, 187, 216 | p99 1,790 | 3.5 |
| A | 601185d | Peak, 30 s | 135, 245, 333 | 27% failed | 4.0 at site 1 |
| C | 88ba45c | Peak, 30 s | 119, 177, 224 | p99 213 | 3.5 at site 1 |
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

## Next

- The event loops' remaining cost is spread over the kernel's socket path, the protocol and cache misses. Batched socket calls
  through io_uring are the largest untried item.
- Updates share the event loops with reads, so a saturated loop delays sales. Loops of their own, at a higher priority, would
  separate them.
- A read from the disk still restarts its statement on a worker: about 0.6 cores at 2,800 disk reads a second.
