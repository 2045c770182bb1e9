# Storing only the changed parts of large rows

## Problem

`SET sold = sold + 1` beside a document of 20 KB compressed, flushed and compacted the whole row at every site.

## Roofline

The store gets whole values, so it must read and compare the old one: about 5 µs for 20 KB in memory. It must write about 50 bytes.

## Options

| Option | Verdict |
| --- | --- |
| Large columns under keys of their own | Changes the row format, which is replicated, and every reader of rows. Not built |
| Chunks of 4 KB under hidden keys | A counter that grows by a byte shifts every chunk, and a deletion must find them. Not built |
| **Patches as merge operands** | Built. RocksDB's own append operator concatenates them, and a deletion or a whole value ends the chain |

Write-behind compares a large value with its predecessor, unless that needs the disk and is under 128 KB. It finds the unchanged part around the middle and continues on both sides, so
changes before and after a document, of any length, make one patch. A reader composes the patches as a list of pieces, and copies the bytes once. A table whose values are mostly new is
compared only for one write in 16.

## Result

`WriteBenchmark WIDE`: 10,000 rows of 20 KB at 4,000 updates/s. The last two periods of one run each, side by side on a busy machine.

| | write-behind, µs | flush and compaction, µs | bytes written |
| --- | --- | --- | --- |
| cc88ac5e | 122 | 6 to 12 | 2,300 to 3,400 |
| With patches, and the [direct flush](direct-flush.md) | 22 to 23 | 1 to 4 | 27 to 344 |

The direct flush alone, in a later run, left write-behind at 18 to 32 µs and the flush and compaction at 72 to 73.

On one running site with 500 rows of 200 KB, the store's threads went from 1,550 to 370 µs an update, which includes the one rewrite of each row. The site as a whole
went only from 4.8 to 3.6 ms, since whole rows are still decoded, logged and sent.

The cost: a patched row's base has LZ4 alone, because decoding it with a model for each comparison would cost nearly as much as encoding it. These documents took about 11 KB instead of 7.

## What went wrong

The first flush wrote only a row's newest patch. Each patch names the seqno that it follows, so the model test reported damage and not a wrong row.

## Not done

An entry that carries a delta could hand it to the store, which would save the read and the comparison.
