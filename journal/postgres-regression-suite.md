# PostgreSQL's regression suite

## Problem

sqllogictest and generated queries showed no wrong row, yet two `USING` clauses stored wrong data, and a default changed with
the session's time zone. Neither corpus has DDL, routines or session settings.

## Method

`src/test/regress` of PostgreSQL 15 ran statement by statement on Ordo and then on PostgreSQL 15.18, outside the project.
A statement that Ordo refuses is skipped or rolled back on PostgreSQL, so both keep the same data and one gap does not
change every later result. Each file had its own schema, and temporary tables became ordinary ones. Rows were compared
as multisets, with column names and command tags. Files on replication, foreign data, tablespaces, large objects, planner
statistics, roles and passwords, advisory locks, event triggers, psql and catalog sanity were left out; 199 remain.

| Outcome of 39,457 statements | Before | After |
| --- | ---: | ---: |
| The same result | 15,679 | 16,538 |
| The same SQLSTATE, often for a table that neither server created | 9,532 | 9,590 |
| 0A000 | 10,490 | 11,670 |
| Both fail, with different SQLSTATEs | 622 | 364 |
| Only Ordo fails, and not with 0A000 | 1,980 | 277 |
| Only PostgreSQL fails | 178 | 135 |
| `EXPLAIN`, or other rows from the system catalogs; not examined | 811 | 812 |
| Other rows | 165 | 71 |

The 71 of that run:

| Cause | Count |
| --- | ---: |
| `SHOW` of the isolation level and other transaction modes | 23 |
| Digits of floats: `extra_float_digits`, `ln`, `to_char` | 9 |
| Ties that the query leaves unordered | 8 |
| The database's name, a table's file number, a sequence's reserved block | 9 |
| A local time that MSK skipped in 2011 | 6 |
| Documented: non-greedy groups 4, spacing of nested `json` 2, `right` at the lowest integer 1, functions in a cursor 1 | 8 |
| `pg_typeof` of an untyped literal 2; the tag of `CREATE TABLE AS EXECUTE ... WITH NO DATA` 2 | 4 |
| Joins and a subquery where, by the rules of SQL, PostgreSQL 15.18 is wrong | 3 |
| `DISABLE TRIGGER ALL` | 1 |

Fixed since, with cases in the comparison scripts but without another run of the suite: MSK, non-greedy groups, nested `json`
and `pg_typeof`. `DISABLE TRIGGER ALL` is covered below. Real differences that remain: the digits of floats, the command tag,
`right` at the lowest integer, where PostgreSQL overflows, and volatile functions in a cursor, which run for all rows at once.
A statement that may write runs to completion, so a lazy cursor needs a statement snapshot that survives other statements.
0A000 would refuse every cursor over a function without a volatility marker, although most return the right rows.

The 277 include catalog columns and internal functions that Ordo lacks, built-in roles, statements in a block that
`PREPARE TRANSACTION` had failed, and dates before 4713 BC. They fail, but with another SQLSTATE than 0A000.

## Decisions

**Literals in definitions.** The catalog stores SQL text. Storing the defining session's settings beside it would have
changed its format, and would not fix `'now'`. DDL instead replaces each date or time literal by its value in ISO form.

**Selecting a regular expression's match.** RE2/J picks groups by Perl's priorities. PostgreSQL gives each subexpression a
greediness, fixes the whole match first, and divides it from left to right. Refusing the affected patterns would have refused
`(\w+)=(.*?);`. So RE2/J still locates a match, and a small NFA, which runs any subexpression forward or backward, selects
the end and the groups. A test for a match, the only use in replay, builds no NFA, except for `\y` in non-ASCII text, which
replay denies. 20,000 random patterns with nested groups, alternatives, assertions and mixed quantifiers gave PostgreSQL 15's
results in `regexp_match` and a global `regexp_replace`. The added time for groups was not measured.

**Dates in files.** PostgreSQL reads `04/03/2024` month first by default. In a statement the author sees the result; in a
file, nobody does, and one whose days are all below 13 loads without an error. So COPY refuses an
ambiguous date until an order is set. Drivers send `DateStyle = ISO`, which does not count as setting one.

**A type change under load.** Add, copy and swap loses updates, on PostgreSQL too. A check that old and new agree would turn the
loss into errors until the application wrote both. Adding a generated column online would show nulls in it meanwhile.
`SET EXPRESSION ... NOT VALID` makes writers maintain the copy, and says by its name that older rows lack it. Three sites on a
busy shared machine, 40,000 rows and 300 sales a second: all 4,240 sales were in the counter, and none failed.

**A parallel restore.** Each job of `pg_restore` truncates its new table, and every schema change conflicted with every
transaction. Three changes were needed: `TRUNCATE` of an empty table changes no catalog, a load survives DDL on other
tables, and `setval` is repeated until it commits. With only the first, one of 8 tables stayed empty. With five
attempts for `setval`, 2 of 25 sequences stayed at 1. With all three, both dumps restored without an error on three sites.

**`DISABLE TRIGGER ALL`.** ActiveRecord sends it to suspend foreign keys. Accepting it with a notice was a wrong guess: the
suite showed a `DELETE` that cascaded where PostgreSQL keeps the children. It now gets 0A000 on a table with foreign keys.
