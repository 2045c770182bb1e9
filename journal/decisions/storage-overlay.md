# The memory overlay over RocksDB

## Problem

The apply thread has about 10 µs per transaction, replay included, and a transaction writes 2.4 rows. Earlier loops
showed RocksDB at 3 to 4 µs per written row and 3 µs per hot get through JNI, with batches of up to 18 ms. Writing to it
on the apply thread would use the whole budget and put its stalls into every commit.

## Options

These were compared on paper; only the last was built.

- **RocksDB snapshots alone**, one per entry. Simple, but the write is on the apply thread.
- **One concurrent map with version chains**, trimmed by the oldest live snapshot. One idle transaction then makes a hot
  row's chain grow by 1,000 versions a second, and keeps all deleted rows in the map. It also needs a registry of
  snapshots, which a million acquisitions a second would contend on.
- **Generations.** The writer fills a skip list for 100 ms, seals it, and starts another. A second thread writes it as
  one sorted batch and takes a RocksDB snapshot. A snapshot refers to the generations of its time and to the RocksDB
  snapshot under them. A chain cannot outgrow 100 ms, an old snapshot pins two or three generations whatever its age,
  and the garbage collector frees them. A hot row reaches RocksDB 10 times a second instead of 1,000.

## The row cache needs no invalidation

The usual race is a slow reader that inserts an old row after the writer has invalidated it. Here an entry says "this
was the row throughout seqnos [a, b]", which stays true. A table of last-write seqnos per hash bucket, which
certification needs anyway, extends b at read time. A collision only causes a miss: with 2 million buckets and 48,000
writes/s, once per 44 s and key.

A read is admitted on its second consecutive miss in a slot, so uniform reads create no long-lived garbage.

## Measurements

`StoreBenchmark`, one run on a lightly loaded 32-core EPYC virtual machine, ZGC. Reads are the second and third round.

| operation | result |
| --- | --- |
| writer's thread | 1,327 and 1,616 ns/row |
| sustained | 586,000 and 469,000 rows/s |
| snapshot | 15 to 17 ns |
| get, hot | 43 to 54 ns, against 3,000 ns in RocksDB |
| get, random seat / booking / absent | 5.8 to 6.6 / 7.5 to 9.1 / 1.5 to 2.0 µs |
| scan, 3 entries / 50 rows | 13 to 15 / 35 to 38 µs |

The writer misses its goal of 1 µs. At full speed a generation holds 50,000 nodes, and the skip list search misses the
CPU caches; at the workload's rate it holds 5,000.

At 22,000 reads/s a site, the mix costs about 0.23 core in storage: 0.12 for `list_bookings` (a scan and 3 gets), 0.08
for `get_seat_map` and 0.03 for `get_seat`.

## Cutting the cost of a read

On 8-core machines at the peak, RocksDB took 46% of the event loops' time, and workers up to 0.4 core more for
statements that had missed the block cache. The first benchmark had hidden the misses, because it read after the writer
had stopped. It now reads beside a writer at 48,000 rows/s, without blocking first, as a site does. One run each on a
4-core virtual machine, in µs; repeats of one setting differ by up to 25%.

| setting | seat | booking | 3 index entries | 50 seats | would block |
| --- | --- | --- | --- | --- | --- |
| before | 13.0, 11.6 | 27.8, 26.8 | 31.9, 28.7 | 50.6, 51.5 | 5 to 38% |
| **prepopulate the block cache on flush and compaction** | 7.8 | 9.1 | 19.3 | 37.5 | 0% |
| and interpolation search, separate values, restart interval 8 | 8.2 | 9.0 | 21.2 | 40.2 | 0% |
| and level 0 compaction at 1 file | 9.4 | 11.1 | 23.2 | 44.4 | 0.2% |
| and huge pages for malloc | 10.3 | 11.7 | 27.0 | 52.6 | 0% |
| as committed (prepopulation, and deleted files leave the cache), 3 runs | 9.1 to 10.4 | 10.1 to 10.9 | 23.9 to 26.3 | 47.4 to 49.5 | 0% |

Only prepopulation gains, and the repeats show that its first run was a lucky one: the sure gain is the absence of
refused reads, and for the 50-seat scan the time is within the noise. It has to be set through RocksDB's option strings, which also changed the cache from
HyperClockCache to LRUCache; the two were not measured apart. A refused non-blocking read costs 17 µs, in a JNI
exception, before the statement even moves to a worker.

I expected JNI to dominate scans and planned to call RocksDB's C API through the foreign function interface. The profile
says otherwise: half of a scan is the seek, once per sorted run, a quarter is `DBIter::Next`, and copying keys and
values to Java is under a tenth. Not built.

Also not built: a cache of whole key ranges in Java, kept current by the write-behind thread. It would avoid most
seeks while the data fits the heap, and none on 40 GB with uniform keys, where it would only add work per written row.
It was built later: [range-cache.md](range-cache.md).

Running compactions at the lowest CPU priority was written and removed before measuring: reads that saturate the CPU
would starve compaction, which makes reads slower still and ends in refused updates.
