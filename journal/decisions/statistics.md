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

## Measurements

One site against PostgreSQL 15 without parallel workers, on a shared machine at load averages of 45 to 230. Each cell is one run, with the best of up to three
executions of each query, as a multiple of PostgreSQL's time. Such ratios moved by a factor of 2 between runs. All results were equal.

| TPC-H at scale 0.3 | Median | Q3 | Q7 | Q9 | Q18 | Q21 | Q22 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, at d2fc8a62 | 2.6 | 15 | 14 | 4.2 | 7.7 | 5.7 | 2.0 |
| A draft that changed to a hash table at its full cost, unless that was expected to pay | 1.75 | 2.7 | 2.0 | 1.0 | 0.6 | 1.2 | 4.1 |
| 77ed3dd6, which changes at an eighth of it; load average 230 | 3.4 | 19 | 3.1 | 4.2 | 1.3 | 34 | 26 |
| The same, but only for up to 300,000 rows; not merged | 2.1 | 3.9 | 1.8 | 1.1 | 0.8 | 46 | 3.6 |

The targets were a median of 1.5 and a maximum of 5. A plain scan takes 3 to 5 times PostgreSQL's time, which no plan changes. Query 21's hash table
runs two subqueries for each of its rows, and no cost counts them. The remedy that suggests itself, no deferred hash table with such filters, is untested.

Shortly before e70879e2, the ten reports on 3 million bookings all ran, where two had failed; their median ratio was 3.4, and the largest 5.3. With 64 MB of cache,
an earlier draft had a median of 10 and a maximum of 73, at a load average of 100; that case led to the eighth, and was not repeated. The same draft took 12 times
PostgreSQL's time for the cyclic join with 500,000 customers. Queries of 10,000 to 500,000 rows had a median ratio of 1.6, against 1.3 before, at a higher load.

## What went wrong

- A hash table whose build an adaptive operator abandoned kept its memory, so a join of 25,000 rows failed with 54000. Its plan also took 8 s, where the shared one
  takes 0.2. A plan that is itself expensive now waits longer.
- The first version started over at 10,000 rows whenever the plans differed. Of 22 queries that read 10,000 to 500,000 rows, most took 1.3 to 2 times as long as
  before, and one with a LIMIT four times. Now the shared plan may first read rows in proportion to the other plan's cost.
- Taking the columns of a composite foreign key as independent estimated 0.01 rows for 7. With that, and without an estimate for a date that is compared
  with a timestamp, TPC-H's query 9 took 6.6 times PostgreSQL's time, and query 20 over 350 times, where the shared plan was as fast as PostgreSQL.
  So a plan that reads four times its estimate now gives way to the other again.
