# A view of 0.3.0 has lost the table of a star

Open. `SELECT s.* FROM a, LATERAL (SELECT a.* FROM c LIMIT 1) s` returns a column of `c` if both tables have its name. If their
types differ, the view gets 42804 after the upgrade.

Cause: 0.3.0 replaced a star by column names in the stored text, and qualified them only for tables of the same query level.

The migration cannot repair it, because the stored text equals that of a view that means the inner column. A view that is
defined at cluster version 5 is right.

Test: `EarlierDefinitionsTest.starOfAnOuterTableKeepsItsColumns`, which is expected to fail.
