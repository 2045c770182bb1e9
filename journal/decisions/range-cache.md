# The range cache, and the cost of a written row

## Problem

At the peak, RocksDB took 46% of a site's event loops. A scan seeks once in every sorted run, and a get searches a
filter, an index and a block in several. `first-free` had a p99 of 300 ms, because each sale skipped the deletion markers
of all earlier ones. Tuning had gained nothing ([storage-overlay.md](storage-overlay.md)).

## Roofline

A read of data in memory is a chain of cache misses, and on these virtual machines a miss with its page walk costs 100 to
300 ns. One ordered structure needs about ten (directory 5, page 3, row 2), so 1 to 3 µs, plus about 0.1 µs for each
scanned row. RocksDB took 10 to 15 µs for a get and 31 to 54 µs for a scan. Fewer runs or cheaper JNI could remove a
part of that; only a single structure could remove most of it.

## Options

The first three were compared on paper.

- **Prefix blooms and fewer runs.** The store does not know where a key's prefix ends, and a scan would still seek in
  the memtable and in one level.
- **Immutable pages on the heap.** Each of 25,000 random writes a second would copy a page, and the copies live long
  enough to be promoted: over 50 MB/s of garbage for the old generation.
- **Pages filled by readers.** A reader's RocksDB snapshot may be older than the cache, so each load would have to catch
  up under a lock.
- **Native pages with one writer**, changed in place under a sequence lock. Readers only queue their misses. Built.

Pages need no versions. A page may be newer than a reader's RocksDB snapshot as long as it holds no change after the
reader's seqno, since the reader's generations override everything in between. One seqno per page decides that.

## Result

`StoreBenchmark`, release 0.1.0 (d9158f9) and c34d221 alternately, three runs each on a quiet 32-core machine.
[docs/internals/storage.md](../../docs/internals/storage.md) describes the benchmark. The columns are the writer's rates, and a cache that holds little of the data. Times are in µs.

| | 20,000/s, before | after | 100,000/s, before | after | little fits, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| hot row | 1.3-1.4 | **2.9-3.1** | 1.3-1.5 | **3.5-3.7** | 1.4 | **2.2-2.4** |
| absent key | 3.5-3.7 | 0.7 | 3.6-4.2 | 0.8-0.9 | 3.6-3.8 | 0.7-0.8 |
| seat | 14.3-14.6 | 2.7-2.9 | 9.9-11.1 | 2.9-3.2 | 29-31 | **35-37** |
| booking | 10.3-10.7 | 3.0-3.2 | 10.5-11.5 | 3.5-3.9 | 32-34 | **35-38** |
| 3 index entries | 31-33 | 5.1-5.4 | 38-43 | 7.2-7.9 | 51-54 | **60-65** |
| 50 seats | 50-54 | 9.0-9.8 | 61-68 | 10-11 | 79-85 | **87-97** |
| head of a queue | 27,000-29,000 | 34-37 | 64,000-69,000 | 136-152 | 22,000-24,000 | 163-182 |
| apply thread, a row | 0.90-0.94 | 0.58-0.62 | 0.88-0.96 | 0.52-0.57 | 0.91-1.04 | 0.55-0.61 |
| write-behind, cores | 0.10-0.11 | **0.17-0.18** | 0.41-0.42 | **0.72-0.81** | 0.10-0.11 | **0.14-0.15** |
| flush and compaction, cores | 0.13-0.18 | 0.10-0.12 | 0.98-1.09 | 0.36-0.41 | 0.14-0.15 | 0.11-0.12 |

The costs are in bold. Uniform reads of data that does not fit are 10 to 20% slower: they search the directory in vain,
and meet more files at level 0. A hot row pays for a directory search where it had one hash probe. Writing at full speed
fell from 650,000-860,000 to 530,000-750,000 rows/s. What remains at a queue's head is the overlay's own deletions.

On nine machines at the full peak (one run each), RocksDB had no sample in the event loops, and all of storage was 14 to
17% of them. `first-free` beside 20,000 updates/s and 20,000 reads/s had a p99 of 149 ms, against 145 ms for all updates.

A count of a 4,000-row table right after many updates went from 24.7 to 1.75 ms, or from 40 to 3.3 times PostgreSQL's
time. Those are single runs on different machines, with the SQL layer's changes in between.

## Each step

Single runs side by side on a busy machine, unless noted, so differences under 15% mean little.

| change | gain |
| --- | --- |
| The range cache, still filling (453cb92) | Seat 16.8 to 6.6 µs, 3 entries 38 to 10.5, 50 seats 56 to 17, queue 12,000 to 105 |
| Two levels of sorted arrays in place of the overlay's skip list (c078474) | Apply thread 1.56 to 0.97 µs a row; 3 entries 12.7 to 10.8 µs. Readers use the arrays only as a hint, so the writer shifts them without a lock |
| Loading 8 pages each way while there is room (c078474) | Booking 16 to 8.5 µs in the first minute. With one page each way, the last gaps waited long for a miss |
| No block cache filling by compactions, larger write buffers, and the LZ4 fault below (75e8e7f) | Filling was a quarter of a compaction's samples, in page faults. Not measured apart |
| The table of last writes moves to write-behind; one tag byte per hash slot; linear probes in pages and directory (a0dfe31) | Apply thread 1.11 to 0.80 µs a row, gets about 11% faster. Measured together |
| Preloading small stores, and huge pages (a0dfe31) | Seat 5.2 to 2.1-2.5 µs, the latter on the quiet machine. Huge pages alone, tried through `malloc`, gained about 10% |
| Loading from a large store only after two misses (315e77c) | On 21 GB of files, write-behind 0.6 to 0.3 core. Before, it read pages from the disk that were never read again |
| RocksDB and the caches written in parallel (507177e) | One thread had been saturated on slow machines; at 71,000 `storm` commits/s the two take 0.35-0.52 and 0.30-0.46 core |
| A large store's memory goes to the block cache; ranges of deletion markers load first (c34d221) | Where little fits, index scans missed the block cache 24% of the time before the range cache, and 55-58% with it. Now it is 46% against 40%, in a longer run. Queue: 2,700 to 170 µs |

## What went wrong

- **ZSTD with a dictionary for the bottom level** compacted at 22 MB/s, and took 0.48 core instead of about 0.06 on a
  small store, whose bottom level is rewritten all the time. ZSTD now starts at the third level in use.
- **A compression level of 1**, meant for ZSTD, selects LZ4's high-compression mode too. It halved the sustained write
  rate. I blamed the busy machine until a profile showed `LZ4_compress_HC_continue`.
- **Pages inherited the CLOCK bit** when they split, so appended rows looked hot forever and evicted ranges that were
  read. A test of the eviction found it.
- In one of three earlier runs of 507177e, two benchmark processes ended without reporting reads, and their error output
  was not kept. The likely cause was a thread that ended while the benchmark listed `/proc`, which it now tolerates. It
  did not recur in three runs of that build, or in 27 of later ones.

## Tests

`RangeCacheTest` checks every row that concurrent readers of new and old snapshots get against the writer's history. We
planted twelve bugs: no seqno check or no validation in a get or in a scan, a freed page that stays readable, an ignored
range deletion, a wrong seqno after a merge or a load, a repeated row after a retry, an unchecked index hint, and two
gaps in the record of last writes. The get without validation survived at first and got a test of its own. Each now fails
at least one test.

## Not done

- A page could keep its deletions for a second, to serve older snapshots at a queue's head.
- The memtable's skip list is 43% of the RocksDB thread. Writing generations as table files would avoid it, but make ten
  files a second.
- A refused non-blocking read still costs a JNI exception. `keyMayExist` has none, but reports an error as an absent key.
