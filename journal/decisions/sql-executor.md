# The SQL executor: slots, one join operator, and plans without statistics

## Problem

Every site replays conflicting transactions on one thread, with 10 µs for each. A plan must be the same at all sites, so
it cannot use statistics. Read sets decide conflicts, so they must be complete and narrow. Applications that we have not
seen must not meet quadratic plans.

## Rows in slots

Each column of each relation in a statement has one slot in one array. Operators set slots and expressions read them.
Joins copy nothing, and correlated subqueries, `LATERAL` and index lookups for joins need no mechanism of their own. Row
objects with offsets were considered and not built. The price is one rule: an operator that puts an earlier row back
(windows, ordered groups, deferred claims, `UPDATE ... RETURNING`) must restore the slots before it pulls again.

`StatementBenchmark`, plan cache lookup included, storage replaced by a hash map, last rounds of three runs on an idle
8-core VM: point select 0.40 to 0.50 µs, point update with a check 0.55 to 0.95 µs, insert with one index 0.49 to
0.84 µs, a PL/pgSQL read and update 1.8 to 2.5 µs. That met the target, so expressions are interpreted trees and no
bytecode is generated.

## One join operator

A nested loop is the only join. Its inner side is an index lookup or a hash table that is built once and cached under
the outer slots that it depends on. The same cache serves correlated subqueries, so they need no decorrelation. `IN` and
`EXISTS` are planned both ways: as a probe for each row, and as a list of keys that drives an index.

Wrong guesses, each now a case in `AccessPathTest`:

| Guess | What happened | Change |
| --- | --- | --- |
| A hash table without keys never pays in a subquery | An uncorrelated aggregate was computed for each outer row: 4,004,001 rows for a table of 2,000 | Grouped sources are held |
| A sort under `LIMIT` costs 20 times a scan | It tied with an ordered index join, which lost: 4,004 rows for `LIMIT 3` | 40 times |
| An index that halves the cost beats hashing | By inspection: `a.id < b.id AND a.email = b.email` would scan a range for each row | Only a lookup of bounded cost beats hashing |

One wrong choice remains: `status = 'open'` on an indexed text column beats a short range on the key. Without statistics
either choice is wrong for some schema. Probing the indexes at run time would settle it, but makes the plan depend on
data outside the read set.

An index lookup is always preferred to a hash table, even when the outer side is a whole table. `NOT EXISTS` over
250,000 customers is therefore 20 times slower than in PostgreSQL; 72% of the time is point reads. Switching to a hash
table after many lookups was not built: it would put the whole inner table into the read set, for analytic queries only.

## Reading one's own writes

Most modifications compute all their rows first, or have only one. Those with a join, a modifying `WITH`, a subquery in
`RETURNING` or a volatile function write at once and read through a view that keeps the previous values. Buffering the
writes was rejected on paper: a function called by the statement would have missed them in its unique checks.

## Literals

Clients that interpolate values send a new text each time. Planning took 11.5 µs a statement, more than the whole replay
budget, and evicted plans took 25% of the CPU in a `pgbench -M simple` profile. Replacing literals by parameters at the
token level brought a point update with new text to 2.4 µs, on the same loaded machine. A template that fails to plan,
or that meets an index whose definition has a literal, falls back to the original text. Caching a text only on its
second use was the alternative; it would have saved the garbage but not the planning.

## Limits

A `StackOverflowError` or `OutOfMemoryError` differs between sites, so depth and memory are counted. Hostile scripts in
`ResourceLimitsTest` found four holes in the first version: arrays that grow in PL/pgSQL variables (two ways), and record
types that nest without end (two ways). Running them with `-Xint` found a fifth: a PL/pgSQL block takes about five Java
frames, so it now counts as three levels. With that, the depth scripts pass on a 512 KiB stack.

## How good the tests are

The first generator found no difference from PostgreSQL in 18,000 statements. Four planted bugs showed why that meant
little: at the default size it caught one. After it was aimed at the generated indexes, and two scripted cases were
added, all four are caught. The scripts found the real bugs: a qualified `GROUP BY` column reported as ambiguous, and a
self-referencing `ON UPDATE CASCADE` that failed on rows whose key had moved. Reading the code found two more that no
generator covers: `HAVING key IN (subquery)` refused as ungrouped, and `ORDER BY v::bpchar` sorted as `varchar`.

On three sites with the replay oracle on, 7,415 scripted and generated statements agreed with PostgreSQL over JDBC, and
10,800 concurrent generated modifications stopped no site and left the indexes in agreement with the rows.

## Whole-table NOT EXISTS after the range cache

The [range cache](range-cache.md) took a count of 1,000,000 rows from 5 times PostgreSQL's time to 1.1 and 1.3 times, and
`NOT EXISTS` from 22 times to 7.7 and 7.3 (two runs, on another machine than before). What is left is 1,000,000 point
reads at random positions, about 2 µs each.

Without statistics, a hash join has to be chosen during the execution: after n probes, try a scan of 4n rows, and give up
if the table is larger. On paper that takes this query from 2.2 s to 0.9 s, but costs a join into a much larger table up
to 50% more, and puts a whole range into the read set of a statement that writes. It was not built.

Charging each expression to the work budget adds a test of a flag to a first execution. `StatementBenchmark`, old and new
alternately three times on a busy machine, could not resolve it: a point update took 350, 319 and 602 ns before, and 380,
484 and 353 ns after.

## sqllogictest

This run predates 601185d. 60,000 generated statements showed no difference from PostgreSQL.

The corpus has 622 files. Its expected results come from SQLite, so PostgreSQL decides wherever Ordo gives another one.

| Outcome | Queries | Other statements |
| --- | ---: | ---: |
| The expected result, or PostgreSQL's result or error | 5,464,390 | 210,738 |
| Refused: changes through a view, bit strings, and triggers and `REINDEX` in SQLite's syntax | 2 | 32 |
| An overflow or a division by zero that PostgreSQL skips beside a constant null | 18 | 0 |
| Wrong rows | 0 | 0 |

That is a pass rate of 99.999%.

## Time beside PostgreSQL

This run predates 601185d, and so the [table reader](table-reader.md) and [adaptive plans](adaptive-plans.md).

One site against PostgreSQL 15 on a 32-core virtual machine that ran other jobs, over JDBC on loopback with one
connection, both serializable and with fsync. Ordo uses TLS and has a memory budget of 16 GB; PostgreSQL has no TLS, 1 GB of
buffers and no parallel workers. Times are in milliseconds, the median of five alternating rounds in one run, for 4,000
and for 1,000,000 bookings. Between runs, times vary by up to a factor of 2, and short ones by more.

| Class | Ordo, small | PostgreSQL | Ratio | Ordo, large | PostgreSQL | Ratio |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Point select | 0.18 | 0.11 | 1.5 | 0.29 | 0.20 | 1.4 |
| Secondary index | 0.12 | 0.13 | 0.9 | 0.15 | 0.15 | 1.0 |
| Range of 100 rows | 0.30 | 0.21 | 1.4 | 0.86 | 0.78 | 1.1 |
| List of keys | 0.12 | 0.13 | 1.0 | 0.21 | 0.22 | 1.0 |
| Index join | 0.12 | 0.13 | 0.9 | 0.27 | 0.27 | 1.0 |
| Correlated subquery | 0.19 | 0.20 | 1.0 | 0.32 | 0.40 | 0.8 |
| Recursive CTE | 0.12 | 0.82 | 0.2 | 0.25 | 0.31 | 0.8 |
| `jsonb` access | 0.12 | 0.12 | 1.0 | 0.30 | 0.23 | 1.3 |
| Count of all rows | 1.62 | 0.46 | 3.5 | 141 | 105 | 1.3 |
| Filter on all rows | 3.43 | 0.93 | 3.7 | 327 | 252 | 1.3 |
| GROUP BY on all rows | 2.20 | 1.25 | 1.8 | 310 | 256 | 1.2 |
| Top 10 of all rows | 4.96 | 1.69 | 2.9 | 311 | 175 | 1.8 |
| DISTINCT on all rows | 2.79 | 0.84 | 3.3 | 424 | 781 | 0.5 |
| Join of all rows by key | 4.01 | 1.58 | 2.5 | 1,316 | 994 | 1.3 |
| Join of all rows without index | 1.50 | 0.63 | 2.4 | 157 | 197 | 0.8 |
| NOT EXISTS on all rows | 6.29 | 0.75 | 8.4 | 1,893 | 260 | 7.3 |
| EXCEPT on all rows | 2.03 | 1.02 | 2.0 | 796 | 834 | 1.0 |
| Window on all rows | 0.76 | 1.13 | 0.7 | 791 | 381 | 2.1 |
| Update | 1.77 | 0.39 | 4.5 | 1.72 | 0.35 | 5.0 |
| Insert with serial and foreign key | 1.79 | 0.42 | 4.3 | 1.75 | 0.39 | 4.4 |
| Upsert | 1.82 | 0.38 | 4.8 | 1.78 | 0.37 | 4.8 |
| UPDATE FROM | 1.90 | 0.45 | 4.2 | 1.78 | 0.50 | 3.5 |
| Data-modifying CTE | 1.87 | 0.45 | 4.1 | 1.79 | 0.45 | 3.9 |
| PL/pgSQL read and update | 1.88 | 0.39 | 4.9 | 1.76 | 0.46 | 3.8 |
| PL/pgSQL loop of 10,000 | 2.34 | 0.85 | 2.8 | 2.40 | 0.92 | 2.6 |
| Update of 500 rows | 2.64 | 2.57 | 1.0 | 2.76 | 8.46 | 0.3 |
| Count of all rows, after the updates | 1.75 | 0.53 | 3.3 | 113 | 85 | 1.3 |

Where Ordo is over 2 times slower:

- **Writes** pass through the total order even on one site: batching, the log and the apply thread add about 1.4 ms.
  Across a wide-area network, that is 1% of a commit.
- **Scans of the small table** start again on a worker thread after 2,000 rows, which repeats half of the table.
- **Joins of whole tables** use an index whenever there is one, and 74% of `NOT EXISTS` is point reads of rows at random
  positions. PostgreSQL knows the sizes and hashes. An index that holds all columns of the subquery, here on
  `(customer_id, price)`, avoids the point reads.
- **PL/pgSQL** boxes each value and checks each expression's plan, and the loop's first 2,000 iterations run twice.
