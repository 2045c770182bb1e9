# SQL for ticketing applications: MERGE, reports, row security and views

## Problem

A railway application in ordinary PostgreSQL SQL had 12 of its 17 steps refused, and 28 of 30 small cases of missing features failed. Earlier additions had
each worked alone and failed in combination, so each feature here had to reuse the operators that replay, triggers and partitions already know.

## Choices

The rejected options were judged by reading, not built.

| Feature | Chosen | Rejected |
| --- | --- | --- |
| `MERGE` | A join, and for each row the existing operator of INSERT, UPDATE or DELETE on one row. Replay, escrow columns and row movement then needed no code | An operator of its own |
| Grouping sets | One pass repeats each row for each set, with nulls for the missing keys, into the ordinary aggregation, which spills | A `UNION ALL` scans once for each set, and evaluates volatile arguments again |
| Percentiles | Each group sorts its values, in a temporary file beyond 32 MiB | An array of the values ends at 4 million |
| Row security | The scan carries its policies, and the planner passes only leakproof filters below them. So joins, index choice and pruning work unchanged | A subquery as a barrier hides the key of a row from UPDATE and from locks |
| Materialized views | A table with a query. A refresh fills new storage in a serializable transaction | A refresh whose reads are not certified never conflicts, but would be a third exception to serializability |
| Updatable views | The planner maps the view's columns to the slots of the table | Substituting bound trees mixes the range ids of two trees |
| `ctid` | The row's key, which all sites share and which an update keeps | A position in storage differs between sites |
| `digest`, `hmac`, `unaccent` | Built in, behind the user's routines of those names, which applications define when the extension is missing | Precedence for the built-in function would change the results of an upgraded database |
| `unaccent` | PostgreSQL 15's result for each of the 1,650 code points that it changes, as a resource | ICU4J adds 14 MB, and its results are not those of the extension |

## Left out

| Feature | Why |
| --- | --- |
| Temporary tables | A statement that reads one cannot be replayed at another site, and the session would need a catalog and a keyspace of its own below savepoints, cursors and retries. Replicating them would cost a schema change each |
| Domains | Every assignment to a variable, parameter or column would have to find the domain's checks. Support for columns alone would drop them unnoticed in `%TYPE` and `CREATE TABLE AS` |
| LISTEN and NOTIFY | They need a new part of the commit, which replay also produces |
| GIN, and so `pg_trgm` and text search | An index has one entry for each row, in builds, traces and certification |
| Column privileges, composite types, transition tables, `citext`, ICU collations, `jsonpath` filters | Not begun |

## What went wrong

- `current_setting` was volatile, so the usual policy, `operator_id = current_setting(...)::int`, scanned the rows of all operators and put them in the read set.
  Counting 40,000 of 200,000 rows took 208 ms. It is now stable in conditions, and that took 43 ms. It must still not enter a filter that certification evaluates later.
- The modifications of a partitioned table cache their copy for each partition by oid, so the clauses of one MERGE each need their own cache.
- A lookup by `ctid` was first planned for a scan that stands for several partitions, and found no row.
- pg_dump refreshed materialized views in the wrong order: it finds their dependencies only through a row of `pg_depend` for the view itself.
- A parameter of type `inet` gave an internal error before the finalization of an upgrade.
- 4,096 grouping sets times the calls of `GROUPING` were not charged to the planning budget.
- A refresh got 40001 from any change in its source tables. Run by the view's owner, it now conflicts only with rows that satisfy the view's conditions.

## Results

At 380ff49b, on one site. Everything that fails needs a feature that is left out.

| Check | Passes | What the rest needs |
| --- | --- | --- |
| Steps of the railway application, without a workaround | 12 of 17 | A domain, GIN, BRIN, `pg_notify`, a temporary table |
| Small cases, compared with PostgreSQL 15 | 16 of 30 | Those, and `citext`, ICU collations, column privileges, composite types, text search, `jsonpath` filters, `point`, `xmin`, transition tables, `pg_trgm` |
| Third-party programs, with `ordo.row_locks = wait` | 8 of 10 | `pg_notify` for Graphile Worker; row types in `pg_type` for PostGraphile |

For 25 s, eight clients at three sites and a replica ran MERGE, updates through a view and deletions by `ctid`, under a policy and a trigger, beside refreshes.
The counters matched the acknowledged commits, and all four copies and a PostgreSQL subscriber had equal rows. 9 of the 11 refreshes got 40001, because their source rows changed.
Of 80 MERGE statements on one row from four copies, none failed. With `inet + bigint`, which replay lacks, 58 did.

### Time beside PostgreSQL 15

One site and PostgreSQL ran on the same 8 cores of a busy machine, with 0.4% steal. PostgreSQL had no parallel workers, no JIT and `work_mem = 32MB`.
Each figure is the median and the maximum in ms, from one psycopg client in one run: 3 or 5 executions of a large case and 100 to 3,000 of a small one, after as many to warm up.
MERGE and DELETE were rolled back, so their times lack the commit.

| Statement | Ordo | PostgreSQL |
| --- | --- | --- |
| `GROUP BY` of two columns, 1 million rows, for comparison | 414, 558 | 260, 305 |
| `ROLLUP` of those | 695, 933 | 451, 454 |
| `CUBE` of three | 1,681, 1,744 | 1,137, 1,234 |
| `ROLLUP`, 100 rows | 0.88, 4.7 | 0.27, 1.1 |
| Three percentiles, 1 million rows | 1,306, 1,309 | 235, 255 |
| One percentile for each of 20 groups | 1,324, 1,366 | 641, 666 |
| A percentile, 100 rows | 0.50, 2.0 | 0.11, 0.37 |
| `corr` and `regr_slope`, 1 million rows | 310, 506 | 119, 125 |
| `hmac`, 100,000 rows | 181, 264 | 197, 236 |
| MERGE of 100,000 rows | 632, 914 | 1,074, 1,080 |
| MERGE of one row | 0.64, 7.8 | 0.42, 0.76 |
| DELETE of 100 rows by `ctid`, with `SKIP LOCKED` | 4.0, 19 | 0.67, 1.1 |
| Refresh, 631 rows from 1 million | 1,173, 1,249 | 473, 489 |
| Refresh, 200,000 rows and an index | 1,911, 2,163 | 378, 383 |
| A read by key, without a policy | 0.14, 6.2 | 0.16, 5.0 |
| The same under a policy | 0.20, 5.0 | 0.08, 3.7 |
| Counting 40,000 of 200,000 rows under a policy | 36, 44 | 13, 14 |
| A join of 20,000 rows to that table | 78, 90 | 6.4, 6.5 |

The two reads by key differ by no more than their noise. Grouping sets cost the same multiple of PostgreSQL's time as a plain aggregation.
The join under a policy, percentiles, large refreshes and `ctid` take 5 to 12 times as long as there, and were not profiled.
