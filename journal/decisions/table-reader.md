# Reading table files without RocksDB

## Problem

At 40 GB, nine sites failed 16% of the peak's reads, at 4.3 cores each. A block outside the block cache cost about 100 µs.
A site with a budget of 2 GB also grew to 3.5 GB under inserts and scans.

## Roofline

At the peak a site reads about 23,000 uncached blocks a second: 8,900 of seats, 3,300 of an index and 10,000 of bookings,
plus the scans that cross into a second block. Each needs about five cache misses for filters and the index (1 µs), a read
from the page cache (2 µs) and its decompression (1.5 µs with LZ4, 5 with ZSTD). That is 0.1 to 0.2 core.

## Profile

One site with 100 million seats and 20 million bookings in the page cache, `memory.block_cache = 600MB`, 20,000 updates/s
and 22,222 reads/s. Single runs on a shared, busy machine of 32 cores.

| read path | site, cores | reads in storage, cores | read p99, ms |
| --- | --- | --- | --- |
| 601185d: a miss restarts the statement on a worker | 7.25 | 3.5 | 1,599 |
| RocksDB, with event loops that block on a miss | 4.82 | 2.1 | 172, and saturated |
| **Our reader of the same files** (cc9515e) | 3.82 | 1.05 | 2.0 |

- The refused first attempts were 1.3 cores, and C++ and Java exceptions 0.36 of that.
- RocksDB's Java build digests a ZSTD dictionary again for each block, which was half of its decompression.
- The rest was spread over filters, indexes, the LRU cache's inserts and evictions, and iterators.

## Options

**RocksDB used well.** The second row is its best case: 601185d without `BLOCK_CACHE_TIER`, a change of one line. It is not
safe, because RocksDB cannot tell the page cache from the disk, and a slow disk would stall every client of an event loop.
Its C API would remove only the exceptions, which that row has not either. Prefix filters need a key structure that the
store does not know.

**Another store or file format** needs a migration, and a new compaction, checkpoint and state transfer. Not built.

**Our own reader**, with RocksDB as the writer. Built. `preadv2` with `RWF_NOWAIT` says exactly whether a read needs the
disk. The costs: we depend on table format 7 and on symbols of RocksDB's library, and unflushed rows are held twice, since
RocksDB does not show its memtable's deletion markers. Its own memtable became a vector, which a flush sorts.

The block cache is now one ring of memory, where each block was a `malloc` that another thread freed. With that and
`MALLOC_ARENA_MAX=2`, the site above peaks at 1.4 GB. The variable alone gave 1.6 GB.

RocksDB truncates a replaced file, to pace its deletion. A failed read therefore counts as damage only if the file is
still live afterwards. Otherwise a site would discard a healthy store.

## Codecs

On nine machines, ZSTD was then a quarter of the event loops. Median µs to read, verify and decode a block, over 500 open
files, and bytes a row with filters. One run on the busy machine; a repeat differed by up to 50% for ZSTD.

| | seats | index | bookings |
| --- | --- | --- | --- |
| ZSTD, 16 KB dictionary | 15; 4.7 | 20; 9.9 | 15; 113 |
| ZSTD, 2 KB dictionary and blocks | 12; 4.8 | 15; 9.6 | 16; 115 |
| ZSTD, no dictionary | 10; 5.0 | 14; 9.4 | 12; 124 |
| LZ4 | 3.5; 8.2 | 4.3; 12.6 | 4.3; 162 |

Each file has its own dictionary and decoding tables, 43 KB that are cold in the CPU caches: the imported seats took 21 µs
over 200 files, and 7 µs within one. The import now gives rows under 48 bytes LZ4, which grows scale 3 from 390 to 430 MB.
For bookings that would add 8 GB at full scale. Huge pages for `malloc` gained nothing beyond the noise.

## Result

`bench/scripts/one-site.sh`, alternating with 601185d, three runs each. Four scenarios ran at once, each on 8 cores of a
machine that did nothing else.

| | 601185d | after |
| --- | --- | --- |
| A ninth of the peak at scale 3 with 64 MB of caches, cores | 3.95-4.41 | 1.77-2.08 |
| Its read p99, ms | 6.6-14.1 | 1.3-2.5 |
| The same before LZ4 for narrow rows, on another such machine | | 1.88-1.97; 1.8-2.2 |
| A read by uuid, uniform, 32 MB of caches, µs | 149-161 | 50-53 |
| Zipf | 75-81 | 43-45 |
| All cached | 35-40 | 39-41 |

The server's CPU time for one
read by primary key, in µs, as the range of three runs on 8 cores of an AMD EPYC virtual machine. The tables hold 0.5 GB,
and their files are in the page cache. The sizes are `memory.block_cache` and `shared_buffers`.

| key, distribution | Ordo, 32 MB | Ordo, 6 GB | PostgreSQL 15, 32 MB | PostgreSQL 15, 2 GB |
| --- | --- | --- | --- | --- |
| uuid, uniform | 50 to 53 | 39 to 41 | 93 to 95 | 70 to 87 |
| uuid, Zipf | 43 to 45 | 37 to 40 | 86 to 88 | 67 to 84 |
| text, uniform | 45 to 51 | 37 to 39 | 93 to 96 | 71 to 86 |
| text, Zipf | 41 to 46 | 35 to 39 | 81 to 86 | 79 to 89 |
| integer and 1.5 KB rows, uniform | 43 to 50 | 37 to 42 | 67 to 73 | 63 to 73 |
| integer and 1.5 KB rows, Zipf | 35 to 41 | 34 to 42 | 58 to 60 | 62 to 70 |

An uncached read costs 1.2 to 1.3 times a cached one, and
PostgreSQL needs 1.5 to 2.0 times Ordo's CPU; the target was 2. These tables were written by INSERT, so few files use ZSTD.

## Writes

At 100,000 updates/s on nine machines, write-behind took 0.75 core. Locally, 46% of that thread was the new memtable, which
is now filled in parallel with RocksDB's write. A working heap of 3.1 GB coincided there with 0.9 core of young
collections, so such a machine has 4 GB again. Neither change was measured.

## What went wrong

- The property `rocksdb.num.data.blocks` is 0 in small files with a dictionary. The count comes from the index.
- The first cursor read one entry ahead, and so met a damaged block that no scan needed. A recovery test found it.

## Not done

- Storage is still several times its roofline, mostly in ZSTD. One dictionary for a whole table would stay in the CPU
  caches, but RocksDB trains one for each file. Compaction also rewrites a large store's narrow rows with ZSTD.
- A read from the disk still restarts its statement. With the page cache evicted every second, 10,000 updates/s and
  10,000 reads/s took 3.8 cores instead of 2.5.
