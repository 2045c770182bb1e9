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
