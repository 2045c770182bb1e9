# COPY beyond the transaction limit

## Problem

A transaction's writes are held in memory at its origin, and every site applies them at once. A load of any size
therefore cannot be one transaction, but PostgreSQL's COPY is atomic.

## Options

| option | drawback |
| --- | --- |
| Refuse past the limit, with a setting that allows parts | A plain `psql -f dump.sql` of a large table fails after sending hundreds of megabytes |
| Always commit in small parts | An everyday load with one bad row leaves half of its rows |
| Stage the rows under a hidden storage id and swap it in | Atomic at any size, but only for an empty table that nobody else writes |
| Atomic up to a threshold, in parts beyond it | A large load can fail halfway |

The first release chose the last, with a warning. That is a wrong result by default: drivers do not show warnings, a
loader that retries after an error duplicates rows in a table without a key, and readers see half a table. The default
is now staging where it applies and refusal past the limit elsewhere; parts remain as `ordo.atomic_copy = off`.

The size of a load is unknown when it starts, and by the threshold 32 MiB of rows are already keyed by the table's storage
ids. Rather than rewrite them, the first part gives the *table* new, empty storage, so that the old ids become the hidden
ones. Small loads thus pay no catalog change. A foreign key rules staging out, because a parent row could be deleted
between two parts and the last part cannot check them all; pg_dump adds foreign keys after the data.

The start and the end of a staged load change the catalog, which conflicts with every other COPY in flight, so parallel
loads of different tables would abort each other. Each part therefore keeps its encoded rows and repeats itself after
40001. A failed load is not undone by its session, which may be dead: it is invisible and blocks nothing, so expiry, or the
next DDL or load on the table, removes it.

The first threshold counted only bytes. 32 MiB of narrow rows can be over the engine's limit of 1,500,000 keys, so
parts are cut by key count too.

## Measurements

2,000,000 rows of about 215 bytes through psql, one site on an 8-core virtual machine, three alternating runs, in seconds:

| | Ordo | PostgreSQL 15 |
| --- | --- | --- |
| COPY FROM | 19.5 18.7 19.7 | 12.3 10.6 10.9 |
| COPY TO | 8.2 7.9 8.0 | 5.9 2.9 2.3 |

A load inserts a part and then waits for its commit, with no overlap. In the profile of COPY TO, a quarter of the time
went to escaping byte by byte, and another quarter to the scan. The encoder now copies unescaped runs in one step; the
table predates that change.

A load of 8,000,000 such rows (1.7 GB), and its COPY TO, completed on a site with a heap of 2.4 GB.

## Files as users save them

Of 71 variants of a CSV sample, 36 loaded the same rows. The other variants were rejected with a line number, or changed the data
(spaces are data in CSV). Two findings led to changes: lines of only spaces are now skipped, and a header that lists the
columns in another order is refused, because columns of one type would otherwise be swapped silently.
