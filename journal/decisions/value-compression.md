# Compressing single values

## Problem

At 40 GB the files took 21 GB, which the page cache of a 31 GiB machine did not quite hold, and ZSTD took 0.3 to 0.5 cores of a
site's event loops. A read decoded a block of 16 bookings to use one, with a dictionary that was cold in the CPU caches because each
file had its own. LZ4 alone would have made the files 29 GB. Rows written after an import took 160 bytes until they reached the last level.

## Roofline

A booking has about 58 bytes of entropy, and took 111. Reading one needs its own 100 or so symbols decoded, not a block's 2,000.

## Options

| Option | Verdict |
| --- | --- |
| Smaller ZSTD blocks, other dictionaries | [Measured before](table-reader.md#codecs): 12 to 16 µs a block, and no smaller |
| A block codec of our own | RocksDB takes one only as C++ |
| A file format of our own | Needs a new flush, compaction, checkpoint and state transfer. It would save the 11 bytes that a key, its tag, the filter and the index still cost a booking |
| ZSTD on each value, with one dictionary for a table | Not built. One literal table for all fields leaves most of the size, and each value pays for a frame header |
| **A trained model for each table, applied before RocksDB sees the value** | Built. Flushes and compactions move a third of the bytes and never decode them, and every level is small |

The model is a list of up to 254 frequent byte strings, and a Huffman code for each state. A state is the distance from the last such
string, or else the preceding byte. The first finds the fields of rows, JSON, dates and uuids without knowing a schema; the second suits
free text. Training takes 0.1 to 0.5 s on 448 KB, and keeps a state only if it saves more than its table costs.

## Result

Bytes a value, on values that training did not see. LZ4 and ZSTD 3 compressed the same values in blocks of 4 KB. The times are the best
of 60 passes on a shared, busy machine.

| values | plain | LZ4 | ZSTD | model | encode; decode, µs |
| --- | --- | --- | --- | --- | --- |
| rail bookings | 225 | 149 | 113 | **64** | 1.3; 0.7 |
| English manuals, shuffled | 300 | 229 | 159 | **116** | 3.1; 2.1 |
| generated JSON orders | 301 | 136 | 85 | **68** | |
| 48 MD5 sums in hexadecimal | 1,536 | 1,534 | 801 | **781** | 11.6; 7.5 |
| file paths with sizes and dates, in directory order | 104 | 23 | **17** | 36 | |

Where neighboring rows resemble each other, as in the last line, a block codec wins. A table therefore gets a model only if that is a
fifth smaller than LZ4 on its sample.

In the files a booking takes 75 bytes instead of 111, and the full import 15 GB instead of 21.

At one site with 6,000 updates/s and 22,222 reads/s, the event loops went from 2.04 to 1.74 cores, and disk reads from 250 a second to
under 10. That is one run each, on builds a few commits apart.

`bench/scripts/one-site.sh keys` gives the server's CPU time for a read by primary key, in µs. These are the ranges of three alternating runs on
8 cores of a shared, busy host. The sizes are `memory.block_cache` and `shared_buffers`, and all files are in the page cache.

| key, distribution | Ordo, 32 MB | Ordo, 6 GB | PostgreSQL 15, 32 MB |
| --- | --- | --- | --- |
| uuid, uniform | 40 to 47 | 30 to 32 | 63 to 86 |
| uuid, Zipf | 31 to 40 | 29 to 37 | 61 to 70 |
| text, uniform | 39 to 44 | 26 to 31 | 61 to 92 |
| text, Zipf | 31 to 35 | 27 to 31 | 61 to 66 |
| integer and 1.5 KB rows, uniform | 37 to 40 | 21 to 31 | 56 to 63 |
| integer and 1.5 KB rows, Zipf | 33 to 38 | 22 to 32 | 51 to 58 |

By the medians, an uncached read costs 1.0 to 1.45 times a cached one, and PostgreSQL needs 1.4 to 1.9 times Ordo's CPU. The targets of
1.3 and 2 are missed, and both ratios are worse than [before](table-reader.md#result): tables this small used LZ4 alone, and now pay for decoding.

The costs: decoding runs at only 150 to 300 MB/s, so a scan of wide text rows is slower than with LZ4. Tables that get no model, and values over
32 KB, have lost ZSTD. A store keeps up to 1,024 models of typically 1 to 30 KB for ever, and reuses them for other tables.

## What went wrong

- The first import took 84 bytes a booking. RocksDB stores a block uncompressed unless that saves an eighth, and LZ4 saves only the key tags.
- The first decoder looked up the next state, its table and the code one after another, at 9 ns a symbol. With the next table's position
  in each entry it takes 5.
- More strings are not better. A chance match inside a random field resets the distance, so training tries six counts and keeps the best.
- Compaction cannot apply a model to old rows, and LZ4 would have grown an existing store by up to half. A store with much ZSTD keeps it
  for its last level.
