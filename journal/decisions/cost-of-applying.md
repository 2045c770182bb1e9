# What every site pays for a checkout

## Problem

At 4,000 checkouts/s on nine sites, the protocol thread had taken 75 µs a checkout, which would limit a cluster to 13,000/s. At 20,000/s the p99 had been 1.5 s.

## Profile

Nine sites of 4703b7e6 shared 24 cores, with the rail delays and 8,000 checkouts/s. This is one sample of 6 s, after 44 s of load and at a steal of 0.5 cores.

| Thread | protocol | write-behind | apply | flush | log-writer | decode | young GC | prefetch | compaction | overlay-sort |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| µs a checkout, at each site | 30 | 27 | 25 | 18 | 9 | 9 | 8 | 8 | 6 | 5 |

The guess about the protocol thread was wrong. Most of its cost follows the intervals and not the load: on nine machines it took 14 µs at 20,000/s.
The store is the largest cost. In one run of `WriteBenchmark CHECKOUT 30000 140`, compaction took 7, 22, 34 and 35 µs in the four periods, beside
20 to 23 of write-behind and 13 to 15 of flush.

## Changes

Reading the transport showed four ways in which a busy link's payloads moved from datagrams to an idle TCP connection, whose slow start takes several round trips.
I did not show that they caused the p99 of 1.5 s.

| Cause | Change |
| --- | --- |
| A fixed rate limit of 2.5 MB/s, with bursts of 62 KB | The limit is eight times the link's mean rate, up to 20 MB/s |
| More than 37 KB for one peer between two flushes | A full batch is sent, and the next one begins |
| A message above 37 KB | A message may have 60 KB. Earlier releases already decode that |
| After a stall, an origin built payloads of 128 KB before compression | It closes them at 48 KB |

More datagrams would cost about 4 µs each to send, so a batch's fragments now pass the kernel as one buffer (`UDP_SEGMENT`). Links with parity send singly,
because a host's queue can drop such a buffer whole. The receiving side's offload needs `recvmsg`, and was not built.

The bounds-checked Java port of LZ4 was 29% of the decode thread. Payloads now use the implementation in RocksDB's library, with the same format.
A site cannot start without that library, so there is no fallback.

Each of these two was timed alone, in µs, three times on reserved cores. LZ4 ran on the payloads of a site's log. The sends went to loopback, each batch followed by one small datagram.

| | Before | After |
| --- | --- | --- |
| Compressing a rail update of 457 bytes, at its origin | 3.6, 6.1, 5.8 | 1.0, 1.4, 1.1 |
| Decompressing it, at every site | 0.9, 1.2, 1.1 | 0.8, 0.8, 0.7 |
| Compressing a checkout of 1,704 bytes | 9.4, 11.3, 12.9 | 3.4, 3.6, 4.0 |
| Decompressing it | 3.1, 3.3, 3.6 | 2.2, 1.9, 2.1 |
| Sending a batch of 2 datagrams | 6.6, 6.7, 6.5 | 5.8, 6.0, 6.1 |
| Of 4 | 10.8, 13.4, 11.4 | 6.8, 8.8, 6.9 |
| Of 16 | 38.4, 44.5, 37.0 | 12.4, 12.1, 10.2 |

Both stay. At the rail peak they save only about 0.02 core a site; the offload matters from about 20,000 checkouts/s. No datagram was lost with an MTU of 1,500, without access to the socket's descriptor,
or with an MTU of 1,200, where the kernel refuses the offload and the sender turns it off. A kernel without `UDP_SEGMENT` was not tried; it takes the path of the missing descriptor.

## A lagging site

On nine machines, two sites fell behind at 20,000 checkouts/s and stayed there. Their threads waited 10 s a second for cores, and write-behind and the flush got only their share of what the
commit path and the clients left. The overlay grew to 400 MB, so each read searched up to 16 generations, and the collector traced them all.

These runs are `WriteBenchmark CHECKOUT 25000 32` with a raised writer, on 8 cores that 16 busy loops join after about 10 s.

| Priority of the store's threads | Overlay at the end, MB |
| --- | --- |
| Normal, and 5 for the flush | 301, 496 |
| Raised for each generation or flush that starts with a backlog; 20 loops from the start | 455, against 509 and 509. The first flush starts without a backlog, and then starves |
| Raised by another thread while the backlog lasts: chosen | 7, in one run |

Write-behind shared its work with a second thread from two waiting generations, which took 0.78 core where one thread takes 0.57. It now does so from four. That was not measured alone.
Compactions keep their low priority, since their backlog slows the clients first.

With 1 to 1.5 GB live in a working heap of 2.1 GB, collections ran back to back. A larger fixed size [delays every start](cold-start.md) and takes page cache, so `WorkingHeap` grows it by half whenever
collections have run for a quarter of 5 s. A synthetic program kept 1.2 GB live and allocated 440 MB/s, with a rule of a fifth of 2 s. Its collector took 0.62, 0.63 and 0.65 cores with 2 GB, and 0.28 and 0.30 with 4.5 GB; a third run was still growing.
The growth itself took about 9 s of CPU time, in page faults.

On nine machines the heap then grew twice within 20 s of 20,000 checkouts/s, and those faults took 0.3 to 0.5 cores of sites that had none to spare. The prefaulter had touched every small page before it
collapsed them. It now touches one in each huge page: 2 GB take 1.2, 1.6 and 0.8 s of CPU time instead of 6.7, 3.2 and 2.9, on a busy machine. That pays for an initial working heap of a quarter of the heap instead of a sixth.

## The compiler

One of three sites was recorded for 110 s, of which the last 100 had 3,000 checkouts/s and 20,000 reads/s in the cluster. C2 made 3,401 compilations of 2,864 methods in 46 s of
elapsed time, of which 39 s fell into the first 30 s. The 94 compilations that inlined 4,000 bytes or more took 45% of it. There was no deoptimization loop: of about 700
deoptimizations, at most 10 had the same method and reason. No option was changed. Lower inlining limits are the next experiment.

## Not done

- **Compaction.** In one run each of `WriteBenchmark CHECKOUT 25000 120`, it took a mean of 24.4 µs. With `bottommost_file_compaction_delay` and a least rate of 100 MB/s it took 21.7, and with that delay and a first level of 1 GB, 21.9.
  That is 2% of a checkout's cost. The delay would keep a dropped table's space, and the others lengthen the bursts of writes beside the log's fsyncs, so nothing changed.
- **Write-behind.** The range cache is 36% of it on a small store, and the memtable's B+ tree 24%.
- **The flush.** RocksDB's table writer is 44% of it, and value compression 25%.

## One site with 8 cores

`SCALE=0.7 measure-site-capacity.sh 2 3 5` at `14c60bad`, three runs on one machine of 32 cores. The steal was 1.2 to 2.3 cores in the first run, and under 0.2 in the others. Every data check passed.
In these runs the site's generator shared 24 saturated cores with the other two sites and their generator, so the latencies are upper bounds.

| Multiple of the peak | Reads/s | Commits/s applied | Site, cores | Read p99, ms | Own update p99, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | 44,400 | 38,400, 38,200, 38,400 | 4.0, 3.8, 3.7 | 198, 256, 58 | 111, 139, 89 |
| 3 | 66,600 | 55,100, 57,600, 57,400 | 4.6, 4.6, 4.6 | 259, 419, 174 | 164, 326, 163 |
| 5 | 111,000 | 57,300, 65,400, 53,300 | 7.0, 6.3, 6.7 | 1,540, 401, 457 | 253, 120, 133 |

No request of this site failed. The other two sites could not originate more than about 50,000 updates/s, so 100,000 were never applied. At five times the peak, reads took 3.6 cores, the site's own updates 1.4,
and everything else 1.3 to 1.8. Scaling that last part to 100,000/s gives about 7.7 cores, which leaves no reserve.
