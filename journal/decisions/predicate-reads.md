# Certifying conditions and constraints by the changed rows

## Problem

[Change logs](large-ranges.md) saved a large scan only through replay. Expiring 4,000 holds beside sales committed, and
5,000 did not, because an updated row counts twice towards replay's 10,000. A filtered aggregate and CREATE TABLE AS
aborted on any write of their table. So did a migration that adds a unique key, a check or NOT NULL. Django's NOT NULL needs
both: it runs `UPDATE ... WHERE c IS NULL` between two ALTERs.

## Options

Only the last was built.

| Design | Verdict |
| --- | --- |
| Higher limits for replay | They move the cliff, and every site's apply thread pays for the matched rows again |
| Commit a report at its snapshot's position | A reader in between has seen later sales without the report, which no serial order explains |
| A turn on the table, during which its writers wait | Sales would wait for a report |
| Evaluate the scan's condition on the changed rows, as precision locks do | Chosen. The cost follows the rows changed, and the write set travels unchanged, in chunks |

A change matters if the row matched before or matches after. The change log has no old values, so the origin sends the old
matches as watched ranges, and each site tests only the new values. Conditions have no wire format: each site plans the
statement's text and takes the filter of its outermost scan. The transaction's own DDL can give that text another meaning,
for example by swapping two column names. So the origin plans it on the committed catalog too, and compares the filters.

New constraints use the same log. Each site checks the changed rows against a definition of the table that holds only
the new members. A violation is reported only if the reads still hold, since the migration might have repaired that row.

## What went wrong

- The first version started the statement and threw when its scan opened. A modifying WITH reads other rows first, so it
  failed 3 of 3 times. The filter now comes from the plan, and it committed 2 of 2 times.
- Replacing a scan's reads changed which tables counted as large, after their watches had been requested. The commit then
  relied on a log that did not exist, and aborted.
- A deferrable key's index is not unique in the store, so it has to be excluded.
- The comparison with serial execution found an older bug in one of 80 seeds: `DROP COLUMN IF EXISTS` that found nothing
  depended on no object, and committed after the column's creation. The fix at first also made TRUNCATE of an empty table
  conflict with all DDL, which broke parallel restores.

## Measurements

Three sites with the rail delays, on a shared and busy machine. 24 clients committed 370 sales a second, each of which
updated one row of the table and inserted another. It had 50,000 to 130,000 rows. Each case ran three times in a
transaction block, without a retry. All committed, and none of 29,545 sales failed.

| Case | Seconds |
| --- | --- |
| Expire 5,000 holds: without an index; with one on the state | 0.7 to 1.7; 0.7 |
| Delete 5,000 holds; 35,000 | 0.3 to 0.5; 1.1 |
| Store a count of 15,000 rows | 0.3 to 0.4 |
| CREATE TABLE AS of 15,000 rows | 0.7 to 1.2 |
| Add a unique key | 2.5 to 3.2 |
| Add a check; a foreign key; Django's NOT NULL | 0.3 to 0.5; 0.5 to 0.7; 0.5 to 0.6 |

## Left open

A stored sum of over 10,000 rows that really changes must abort, unless sites maintain it from old and new values. A
transaction that is too large for replay still conflicts on a hot counter that it updates. A scan that LIMIT ends, or that
has several ranges, is certified by its ranges.
