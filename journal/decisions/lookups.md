# Lookups beyond the caches, and data beyond memory

## Problem

A lookup that missed Ordo's caches cost 8 to 13 µs, and a short scan 12 to 21 µs, against [a roofline](table-reader.md#roofline) of 4.5. A scan of 50 rows allocated 5 KB.

## Profile

One thread read the 40 GB data set from the page cache, with three or four files at level 0, beside 20,000 updates/s. The system call was 21% of the time, the block
cache 12%, the files' indexes 11%, and LZ4, the filters, the seek in the block and the memtable 5 to 6% each. All but LZ4 are chains of cache misses. A scan read one block of
every sorted run, although the upper ones seldom have a key in its range.

## Changes

One process switched between the variants every 100 rounds, for 14 s. Times are in µs.

| | seat | booking | 3 index entries | 50 seats | absent key |
| --- | --- | --- | --- | --- | --- |
| Neither change | 8.9 | 12.2 | 14.5 | 19.4 | 2.4 |
| **Filters are prefetched (gets); blocks have key maps (scans)** | 8.4 | 11.9 | 12.6 | 18.4 | 2.2 |
| And blocks are copied from a mapping | 6.1 | 8.8 | 10.1 | 15.5 | 2.1 |

A key map is a bitmap of where a block's keys lie. A prefix filter would be one miss in place of four, but needs the keys' structure.

Cursors now reuse their arrays. A scan of 50 uncached rows allocates 1.0 KB instead of 5.0, and one of 3 rows 0.9 instead of 1.5. A cached get allocates its value and 24 bytes, as before.

**Mapped blocks gain a quarter, and are not used.** An evicted page would stall an event loop on the disk, within a copy that also delays every safepoint. RocksDB
truncates replaced files, which makes a read of the mapping a SIGBUS. Only `mlock` proves a page resident, and locking the files leaves the kernel nothing to
reclaim when the heap grows.

**A hash index over cached rows** was not built. A cached get takes 1.4 µs with cold CPU caches, and such an index would still need three dependent misses.

The roofline is missed by a factor of 1.9 for a narrow row.

## Ten times the memory

`bench/scripts/measure-memory-limit.sh` gives one site 8 cores and 4 GB, page cache included, for 40 GB of rows in 15 GB of files. It serves 22,222 reads/s and 2,222 updates/s, and applies
20,000 updates/s. That takes about 15,000 disk reads a second, of 6.6 KB each. The existing design, in which a statement moves to a worker when `RWF_NOWAIT` fails, needed no change.

All three sites and the generators shared a machine of 32 cores with other work, and the result follows that work.

| Build | Load average before the run | Steal, cores | Read p99, ms | Failed reads |
| --- | --- | --- | --- | --- |
| after | 12 | 0.1 | 3.3 | 0 |
| after | 11 | 4.6 | 7.7 | 0 |
| cc88ac5e | 27 | 4.4 | 12.2 | 0 |
| after | 58 | 3.6 | 32 | 0 |
| cc88ac5e | 190 | 0.5 | over 5,000 | 28% |
| after | 88 | 0.3 | over 5,000 | 26% |

In the last two runs the site used only 2.2 to 2.5 cores, and the other two sites could not commit their own load. I take them to have been starved of CPU, but did not show it.
Three more runs have no figures, because the script started its generator before the site listened. A run on a quiet machine is missing.

The virtual disk answered in 0.07 to 0.25 ms. A network disk with 3,000 operations a second cannot carry this load.

Only point reads were prefetched for the apply thread. Now the first 256 rows of each range are too; I did not measure that. It still waits for the disk in a longer range, and when a replay reads other rows than its origin did.
