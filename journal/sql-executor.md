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
