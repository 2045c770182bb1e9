# Sending only the changed columns of wide rows

## Problem

`SET sold = sold + 1` beside a document of 20 KB sent 12 KB to each site, and each logged that. [Row patches](row-patches.md) had fixed only the store's share.
The floor is the commit of a narrow row, about 200 bytes.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Send the statement alone, and always replay it | Puts the SQL on the apply thread, and excludes statements that cannot be replayed |
| A difference of bytes against the snapshot's row | Once a hot row has changed, the base is gone, so partial replay could not read the written columns |
| **A valid row that lacks the large columns that it keeps** | Partial replay already takes unassigned columns from the current row, so it works on the incomplete row unchanged |

The origin omits a column of at least 256 bytes if it equals the snapshot's, and the same step has read that stored row. The threshold was not tuned.
A statement can assign the value that the column happened to have. If the row then changes, that value is nowhere to be found, and the statement runs again in full.

## Result

One run at `ff408d97` on three sites, with 1,200 updates for each size. In bytes an update:

| Document | Sent to each site | PostgreSQL 15's WAL |
| --- | --- | --- |
| 100 bytes | 298 | 181 |
| 2 KB | 207 | 717 |
| 20 KB | 208 | 235 |

The cost is one read and one copy of the row on the apply thread, which was not timed. `RowDeltaTest` compares 400 pairs of concurrent transactions with serial ones, under the replay oracle.
Its first version had an update that could match no row. Such a transaction is serialized at its snapshot, so the comparison failed without deltas too.

## Not done

A change inside a document sends the whole document. So does an update of a row that an earlier statement of the transaction has written.
