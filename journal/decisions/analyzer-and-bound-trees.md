# The analyzer is separate from the planner

## Problem

The binders resolved names and emitted executable scalars and operators in one pass. Nothing resolved could be stored, printed or
searched, so definitions were stored as text, and DDL guessed their meaning back from it. A model-labelled classification of the bug
entries attributes 83 of 508 to that.

## Design

The analyzer produces immutable trees of records, the view expansion transforms them, and the compilers turn them into the unchanged
scalars and operators.

| Question | Options | Choice |
| --- | --- | --- |
| Ids of ranges | Unique in a tree; a count of levels, as in PostgreSQL; lexically scoped | Scoped, and reused after each subquery. Unique ids make equal subqueries unequal, which GROUP BY must compare. Level counts must be shifted whenever an expression moves. With scoped ids a view's query is spliced in unchanged |
| Fields of row types | By position; by column id | By id. `SqlType.Field` carries its relation and column, and its equality ignores them, so the origin survives polymorphic functions and subqueries |
| Literals | Their text; their value | The value. Text would be parsed twice, and would follow renamed labels and tables |
| The operand of BETWEEN and IN | Copied, as in PostgreSQL; shared | Shared through `Let`. Forty nested operands would otherwise be 2^40 nodes. Row constructors and SYMMETRIC bounds are still copied, and each copy is charged as planning steps |
| Privileges | In the analyzer; in the planner | USAGE on schemas in the analyzer, and all else in the planner, since a stored tree is not analyzed again |
| Traversal | A visitor; reflection over record components | Reflection, so that a new node needs no visitor. The search for views took 78 profile samples where the analysis took 319 |
| Locking clauses | Identity sets over the syntax tree; a position passed down | `QueryPosition`. The references to one view share its tree, so identities no longer tell them apart. It replaced three classes |

Two errors of recursive queries and the inference of ON CONFLICT indexes stay in the planner, because they depend on inlining and folding.

## Dependencies of a plan

A transaction that gets a lock after a schema change may move its snapshot only if the change affects none of its statements. That was
decided by searching the statements' text and the catalog's JSON for words, so a table's name in a string literal kept the snapshot from
moving, and so did 64 KiB of statements. Each plan now reports the `Dependencies` of its tree, its views and its defaults, and each routine
reports itself when it runs. The same set gives the catalog keys that a step certifies. A new object that could take over a name is found
by comparing the namesakes of the used objects and of the built-in functions in both catalogs.

## Checks

A driver ran the comparison scripts, the SQL of the known bugs and 3,600 generated statements on ad6e011f and on the new code. It
compared EXPLAIN, rows, column types and origins, and the codes, messages and positions of errors. Of 12,975 records, 80 differed, none in
rows or errors:

- 69 generated plans differ. All that were inspected fold `(a, b) = (1, NULL)` into a constant filter, as they already did for `b = NULL`.
- 7 plans differ in a name, a lock operator, a field selection or an unused subplan.
- 4 results report the table column behind `(t).a` or a cast to the same type.

CPU nanoseconds for a statement of `StatementBenchmark`, as minimum / median / maximum of 18 rounds. Both builds alternated in one JVM, on 32
cores with a load average of 36. Steal time was not recorded.

| Statement | ad6e011f | With the analyzer |
| --- | --- | --- |
| Cached point select | 291 / 458 / 620 | 296 / 441 / 675 |
| Cached point update | 455 / 806 / 989 | 463 / 779 / 986 |
| Cached PL/pgSQL sale | 1,614 / 2,438 / 3,156 | 1,493 / 2,534 / 3,144 |
| Cached range of 50 rows | 7,493 / 11,120 / 14,251 | 9,107 / 13,144 / 17,910 |
| New plan, select with parameters | 34,525 / 46,119 / 53,879 | 25,296 / 30,902 / 43,406 |
| New plan, select with literals | 18,495 / 25,366 / 32,118 | 19,153 / 25,996 / 30,635 |
| New plan, update | 22,060 / 30,093 / 36,413 | 22,617 / 32,113 / 39,104 |
| New plan, insert | 29,436 / 39,536 / 53,915 | 26,933 / 39,251 / 43,887 |

Untyped parameters got cheaper because their inference no longer plans. Most of the range's difference is in the test's in-memory
cursor: 74 against 56 profile samples, of 125 against 97. Three earlier pairs of runs in separate JVMs varied by up to 45% within one
build, and showed nothing.

Stored trees and the collection of dependencies then made a new plan dearer. Four changes, measured only together, recovered most of that: an
exact overload skips the ranking of candidates, a statement without views skips their expansion, a literal is not searched for casts, and a
signature is formatted without a stream. These are medians, as ad6e011f / new, at load averages of 50 and 93:

| Statement | Before the four changes | After them |
| --- | --- | --- |
| Cached point select | 429 / 405 | 380 / 402 |
| Cached PL/pgSQL sale | 1,872 / 1,691 | 2,006 / 2,404 |
| Cached range of 50 rows | 12,411 / 10,503 | 9,977 / 13,181 |
| New plan, select with parameters | 38,170 / 27,486 | 36,746 / 29,586 |
| New plan, select with literals | 18,922 / 21,956 | 21,233 / 23,128 |
| New plan, update | 22,902 / 28,635 | 25,132 / 27,295 |
| New plan, insert | 31,234 / 31,266 | 36,899 / 19,478 |

The changes do not touch the cached statements, so their rows show the variation between two runs.

## Wrong guesses

- Charging a step for each compiled node made a long IN list of columns two thirds dearer, because the tree spells out each comparison.
  A view then exceeded a memory limit. A reference to a column now costs a quarter of a step.
- The matching of NULLIF against an index on its wider form looked obsolete. Indexes that earlier releases created keep that form, so
  `WidenedDates` and the inference of ON CONFLICT still match it.
