# Statistics for long queries only, at each site

## Problem

The planner assumed 10,000 rows for every table. A cyclic join of four tables took about a thousand times PostgreSQL's time, and a hash join
or window over 256 MiB failed. But replay needs all sites to plan alike, and short statements must not get slower.

## Options

| Option | Finding |
| --- | --- |
| Statistics in the catalog, written by ANALYZE and refreshed when a table's size doubles | Drafted, and not measured. Each refresh is a change of the catalog, so it discards the plans at all sites and aborts the transactions with predicate reads, also at the peak. Any short query can get another plan from a stale sample. It adds a stored format |
| Statistics at each site, for all queries that are not replayed | Whether a query will be replayed is known only at its transaction's end |
| Run the shared plan. Once it has read 10,000 rows without a result, plan again with this site's statistics | Chosen. Such a query is past replay's limit anyway. Nothing is ordered or stored, and a workload of short statements never samples a table |

The price is the abandoned work, and a sample of up to 6 MB for each table in its first long query. Statements that write, routines, cursors and
partitioned tables keep the shared plan.

A sample is 48 ranges of 128 KiB. Equal values are often stored together, so distinct values are also estimated from the number of ranges that have them.

Hash joins, windows and WITH results share one list that overflows to a file. A spilled hash table keeps its hash codes in memory, and reads a block of two rows
for each match. That keeps the order of the rows, which a partitioned hash join would not.

## What went wrong

- The first version started over at 10,000 rows whenever the plans differed. Of 22 queries that read 10,000 to 500,000 rows, most took 1.3 to 2 times as long as
  before, and one with a LIMIT four times. Now the shared plan may first read rows in proportion to the other plan's cost.
- Taking the columns of a composite foreign key as independent estimated 0.01 rows for 7. With that, and without an estimate for a date that is compared
  with a timestamp, TPC-H's query 9 took 6.6 times PostgreSQL's time, and query 20 over 350 times, where the shared plan was as fast as PostgreSQL.
  So a plan that reads four times its estimate now gives way to the other again.
