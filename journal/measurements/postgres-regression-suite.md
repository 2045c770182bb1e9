# PostgreSQL's regression suite

## Problem

sqllogictest and generated queries showed no wrong row, yet two `USING` clauses stored wrong data, and a default changed with
the session's time zone. Neither corpus has DDL, routines or session settings.

## Method

`src/test/regress` of PostgreSQL 15.18 ran statement by statement on that server and on Ordo, outside the project. A statement
that fails on one is rolled back on the other, so both keep the same data. Each file had its own schema, and temporary
tables became ordinary ones. Rows were compared as multisets, with column names and command tags, and then by order and notices.
Files on replication, foreign data, tablespaces, large objects, planner statistics, partition plans, event triggers, psql and catalog
sanity were left out. The run before 0.2.0 selected other files, and had 71 other results and 135 statements that only Ordo accepted.

| Outcome of 35,593 statements | At 784a217 | After the fixes |
| --- | ---: | ---: |
| The same result | 16,455 | 16,457 |
| The same SQLSTATE, often for a table that neither server created | 8,109 | 8,120 |
| 0A000 | 9,520 | 9,528 |
| Both fail, with different SQLSTATEs | 269 | 264 |
| Only Ordo fails, and not with 0A000 | 244 | 243 |
| Only PostgreSQL fails | 124 | 116 |
| `EXPLAIN` (577), or other rows from the system catalogs (216) | 793 | 793 |
| The same rows, with other notices or another order of ties | 14 | 14 |
| Other rows | 65 | 58 |

The fixes were [the digits of floats](../bugs/float-digits.md) and [three missing checks](../bugs/invalid-statements-accepted.md).
The 90 catalog differences that were read concern storage details, internal objects, the text of definitions, generated index names and a
visible `tableoid`.

| Cause of the 58 other rows | Count |
| --- | ---: |
| `SHOW` gives the mode in effect: serializable, and not deferrable | 22 |
| Functions that return `EXPLAIN` output | 12 |
| Ties that the query leaves unordered | 12 |
| A table's file number (5), the database's name, the temporary schema, a sequence's reserved block | 8 |
| `to_char` of a float beyond 15 digits. A fix was [undone](../bugs/upgrade-outdates-to-char-index.md) | 2 |
| The tag of `CREATE TABLE AS EXECUTE ... WITH NO DATA`, which in PostgreSQL differs from that without `EXECUTE` | 2 |

| The 116 that only Ordo accepts | Count |
| --- | ---: |
| Options without an effect: storage parameters, `VACUUM` and `ANALYZE` options, `LEAKPROOF` | 29 |
| Conflicts of `C` and `POSIX`, which sort alike, and `COLLATE` on an integer | 16 |
| Routines whose bodies or parameters PostgreSQL checks further at creation, and an ambiguous `DROP PROCEDURE` | 19 |
| Queries with a well-defined result: comparisons of `xid` and records, a new enum label, no overflow in `date_bin`, and others | 23 |
| Settings with invalid names, and checks that `plpgsql.extra_errors` asks for and Ordo omits | 10 |
| Malformed arguments of privilege, name and pattern functions | 7 |
| DDL that PostgreSQL's implementation or grammar excludes, such as `CONCURRENTLY` in a block | 7 |
| Changes of no row in a read-only transaction | 3 |
| A blank line in COPY, and a trigger's conflict that depends on the order of the rows | 2 |

They stay accepted, because a refusal would break programs and protect no data.

The PL/pgSQL tests and 40 files of PostgreSQL's development branch added 4,649 statements; two files ended early in a crash of 15.18.
Of the 11 with other rows, 15.18 is wrong in seven, two have ties, and two follow a commit that only it refuses.

The suite hardly counts the calls of volatile functions. 184 statements that do found [conditions](../bugs/volatile-condition-runs-for-rejected-rows.md),
[set-returning calls](../bugs/set-returning-call-runs-before-limit.md) and [RETURNING](../bugs/returning-sees-last-sequence-value.md) at fault.

## Differences that stay

| Difference | Reason |
| --- | --- |
| `right` at the lowest integer; `age` in a repeated hour | PostgreSQL overflows, and gives `-1 mons +30 days 23:20:00` for 20 minutes |
| `hashtext`; `to_char` of a float; the last digit of transcendental functions | Stored indexes depend on the values |
| `N'...'` keeps trailing spaces; a client's row limit does not stop a query with side effects | A change would silently drop data or writes of existing programs |
| TRUNCATE under a cursor; `FOR UPDATE` in a read-only transaction; untyped parameters; arguments beside an infinite date | PostgreSQL only raises an error, and Ordo's result is consistent |
| Volatile calls in the select list of `EXISTS`, and in a set-returning SQL function under a limit | The counts follow from PostgreSQL's plans. Not attempted |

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
