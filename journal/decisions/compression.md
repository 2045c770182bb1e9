# Compression of imported rows

[Compressing single values](value-compression.md) has since replaced ZSTD.

## Problem

The full rail data set is 41 GB of keys and values, and took 29.1 GB with LZ4. A state transfer copies every one of those
bytes, and the page cache holds them in that form. The test machines have 25 GB of disk.

## Options

One table file of up to 48 MB for each table, written with `SstFileWriter`, filters and indexes included. The time is
the thread's CPU for a get that misses the block cache and hits the page cache. One run on a busy machine, where repeats
differ by about 25%.

| codec, block size | bytes a booking | bytes a seat | bytes an index entry | write a booking, µs | get a booking, µs |
| --- | --- | --- | --- | --- | --- |
| LZ4, 4 KB | 160 | 7.3 | 11.0 | 1.1 | 13 |
| LZ4 with a 16 KB dictionary, 4 KB | 149 | 4.3 | 10.8 | 2.4 | 15 |
| ZSTD 1, 4 KB | 122 | 4.3 | 8.7 | 2.0 | 17 |
| ZSTD 3, 4 KB | 122 | 4.3 | 8.7 | 2.1 | 17 |
| ZSTD 1, 8 KB | 114 | 4.0 | 8.5 | 1.9 | 24 |
| ZSTD 1, 16 KB | 110 | 3.7 | 8.3 | 1.6 | 35 |
| **ZSTD 1 with a 16 KB dictionary, 4 KB** | 111 | 3.6 | 8.5 | 2.8 | 18 |
| ZSTD 3 with a 16 KB dictionary, 4 KB | 111 | 3.5 | 8.3 | 3.4 | 20 |

A dictionary gives the size of 16 KB blocks at the read cost of 4 KB blocks. Its 5 µs over LZ4 are small beside a disk
read, and a page cache of the same size holds 44% more rows.

## Decision

`ordo import` uses the dictionary. The full data set then takes 20.2 GB, and its import took 816 s on 8 cores, where the
generators and the compression share the CPU. LZ4 took 528 s on 32 cores; the two were not timed on one machine.

I proposed the same options for the bottom level of a running store, and that was wrong. A small store has only that
level, so every compaction trains a dictionary: it compacted at 22 MB/s, and took 0.48 core instead of 0.06 at the peak.
A running store therefore uses ZSTD without a dictionary, and only in the levels that a large store has.
