# Spilling sorts and aggregates

All times are from a shared machine whose 32 cores had a load of 36 to 50, so they are high and noisy.

## Problem

Reports on 2 million rows failed at the statement's fixed limit of 256 MiB.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Grouping | A full hash table keeps its groups, and the other rows go through the external sort | Hash partitions need a second mechanism, recursion for skew, and a file for each partition |
| `DISTINCT` | Sort the overflow by key, and the survivors by position | One sort would break `DISTINCT ON`, which relies on the order of its input |
| Cleanup | Unlink each file when it is opened; the plan's frame closes what an error left | A directory that is swept at the start leaks until then |
| Replay | Never spills: it ends at 1 MiB, far below the threshold | Free disk space differs between sites, so it must not decide an outcome |

Hash joins, window partitions and `WITH` results still have to fit in memory. Every comparison script also runs with a
threshold of 0, which checks the spilled paths against PostgreSQL's answers.

## Speed

The first version took 40 s for two `count(DISTINCT)` over 4 million rows on a running site, where the scan took 2.4 s. The guess
was the encoding, but 57% of the samples were cache misses of the comparator. Large sorts now first order an array of numbers, each an
abbreviation of the first key above the row's index. The result is that of the stable sort.

CPU milliseconds for 600,000 generated rows, with the files in memory. Three alternating runs, each the best of three:

| Query | Without spilling | Spilling at 32 MiB | With abbreviated keys too |
| --- | --- | --- | --- |
| The rows alone | 214, 348, 383 | 259, 309, 403 | 269, 297, 306 |
| `ORDER BY` a text | 1093, 1842, 1513 | 1279, 1683, 2377 | 832, 1110, 1182 |
| `GROUP BY` with 450,000 groups | 333, 331, 472 | 608, 713, 935 | 318, 537, 747 |
| `count(DISTINCT)` of a text | 508, 628, 874 | 1822, 1889, 2717 | 975, 762, 1015 |

So an aggregate that used to fit in 256 MiB can take up to twice as long. In return it holds a quarter of that heap, which
all transactions of the site share.
