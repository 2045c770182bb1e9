# Staggering and pacing compactions

## Problem

At the full peak on nine machines, a far site's update p99 rose from 137 ms to 170-280 ms for 15 to 30 s about every two
minutes. Reads were unaffected, which pointed at the log's fsyncs. The spikes came at the end of a compaction, which wrote
100 MB/s and then deleted its inputs on a file system that discards freed blocks. All sites write the same rows, so all
compacted in the same seconds, and no majority escaped.

## Changes

They were measured only together (f5670b1).

- Each process draws its flush size and interval, and its level 0 trigger.
- Flushes and compactions write 40 MB/s unless there is a backlog. RocksDB's auto-tuned limiter was not tried, because we
  expected it to follow a burst too slowly.
- Obsolete files are truncated at 32 MB/s. RocksDB does not truncate a file that a checkpoint links to.

## Result

One run of about 7 minutes each, by the p99 of each second at one far site. The second run had more data than the range
cache holds, so the two differ in more than this change.

| | worst second | seconds of 200 ms or more | other seconds |
| --- | --- | --- | --- |
| before | 284 ms | about 20 | mostly 133 to 150 ms |
| after | 207 ms | 1 | mostly 135 to 160 ms, and up to 183 |

The common spikes are gone. A site's own compaction still raises its p99, and now lasts longer.

`StoreBenchmark`, c34d221 and 2e89bd5 alternately, three runs each, shows the costs:

| | before | after |
| --- | --- | --- |
| Sustained rows/s | 450,000-690,000 | 470,000-650,000 |
| Write stalls in RocksDB's log, per process | 1-3 | 0 |
| Flush and compaction at 240,000 rows/s, cores | 0.38-0.49 | 0.54-0.61 |
| Scan of 3 entries where little fits, µs | 62-65 | 67-73 |
| Scan of 50 rows there, µs | 91-97 | 99-105 |

Smaller write buffers mean more compaction, and a later trigger more files at level 0. With the range cache's own cost
([range-cache.md](range-cache.md)), uniform reads of data that does not fit are thus roughly 15 to 30% slower than in 0.1.0.

## What went wrong

The first version stalled a bulk write: the metadata's column family had only two write buffers, and a paced flush held
one for seconds. It now has four, and a flush reaches the full rate once the next buffer is half full (2e89bd5).

Lowering the CPU priority of RocksDB's threads to the minimum was rejected. An unprivileged thread cannot raise it again,
and a saturated machine would starve compaction until updates are refused.
