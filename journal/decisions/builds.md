# Builds: each site computes a migration from its own rows

## Problem

Inside a transaction block, an index or a rewrite sent every key through the order, and failed above 1.5 million. Eight ordinary migrations failed
at 2 million rows. Outside a block, steps covered 10,000 rows for each commit latency, which makes over 30 minutes for 164 million rows.

## Options

Only the last was built.

| Option | Finding |
| --- | --- |
| Ordered steps without keys, which each site expands | All state stays replicated, but each key passes the apply thread and the memtables, at an estimated 3 µs |
| Rows that are converted when they are read | No rewrite, but every decoder needs the executor, for ever |
| The origin builds and sends the files | Gigabytes on the wide-area links |
| The output is defined as a function of the state at the commit, and each site prepares it as a cache | Chosen |

The [earlier entry](online-schema-changes.md) rejected local builds, because the state would no longer be a function of the order. That holds only if a partial
result is part of the state. Here only the definition is, so restarts, transfers, backups and the archive needed no new code. The price is that
a site without the cache applies nothing while it computes the output.

An entry carries the seqno of its row, which is the same at all sites whenever they compute it, and lets the commit certify reads of the output. Random
values are SipHash of a seed and the row's key. A foreign key is checked through sorted references, which also find the children of a parent that is
deleted meanwhile. A violating row is kept aside and tried again, because only the state at the commit may decide.

## Spilled transactions

A large transaction is a build whose definition is its sorted point reads and writes. Its files are written before the commit's seqno is known. Treating the
commit as DDL on its tables would have avoided that seqno, but three loads of one table would then have aborted each other. So the store resolves it at the ingest.
The records of the change stream get their positions at the commit, and cannot be prepared. A published table therefore does not spill while a slot exists.

## Measurements

These are single runs of one site on a shared machine, at load averages of 12 to 40.

An index on `bookings (trip_id)` with 164 million rows took 112 s inside a block, on 9 cores: 70 s to scan and sort, and 42 s to merge, with 6 threads. Its
COMMIT took 0.13 s. That is up to 4 µs of CPU for each row, against about 1 µs that I expected; it was not profiled. PostgreSQL was not run at that size.

| 2 million rows, in seconds | Ordo | PostgreSQL 15 without parallel workers |
| --- | --- | --- |
| Two indexes outside a block | 1.9 | 1.6 |
| Django's `AddIndex`; `AddField(ForeignKey)`; `AddConstraint` | 1.1; 0.8; 0.8 | 1.0; 0.7; 1.1 |
| `AlterField` of a decimal's scale | 1.5 | 7.1 |
| `ADD ... DEFAULT gen_random_uuid()` | 3.6 | 9.2 |
| `CREATE TABLE AS` | 4.7 | 1.1 |
| UPDATE of all rows | 11.2 | 34.5 |
| DELETE of 660,000 rows through an index | 20.0 | 0.4 |
| COPY | 14.0 | 3.6 |

A rewrite keeps the indexes whose entries do not change, which PostgreSQL rebuilds. The DELETE was not profiled. Beside three concurrent transactions of
240 MB on three sites, the slowest sale took 0.24 s. The effect of a build on the p99 at the peak was not measured.

On 20 million rows of two columns, one INSERT took 78 s, and one UPDATE 84 s. A DELETE of 6 million, each with the check of a foreign key, took 54 s.
Meanwhile none of 11,739 updates of another table failed; their p99 was 36 ms, and the slowest took 0.2 s.

The steps remain for expressions that read more than their row, for exclusion constraints, and for the indexes that an upgrade rebuilds.

## Django on the full data set

At e70879e2, on one idle site with 164 million bookings and 24 shared cores, one run each: `AddIndex` took 88 s and 501 s of CPU time, with 3.2 cores of steal. A check constraint took
32 s, and a column with a default under 0.1 s. PostgreSQL took 4.8 s for the same index on 5 million such rows, with one worker, at a far higher load; it was not run at full size.

A COPY of 2 million rows took 19.5 s against PostgreSQL's 5.3, and one of TPC-H's 1.8 million line items 29 s against 8.3.

Past 100 violations, rows shared the first row's error, even after that row was repaired. So an internal error, whose outcome is unknown, could be reported as a definite abort.
