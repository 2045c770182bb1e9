# A view of 0.3.0 has lost the table of a star

Status: open

Found by the review of the migration to bound trees.

Symptom: `SELECT s.* FROM a, LATERAL (SELECT a.* FROM c LIMIT 1) s` returns a column of `c` if both tables have its name. If their
types differ, the view gets 42804 after the upgrade.

Cause: 0.3.0 replaced a star by column names in the stored text, and qualified them only for tables of the same query level.

Fix: `LostStars` finds a select list that repeats the columns of an outer table. `ordo_outdated_definitions` lists its view before the finalization.
If the list has no qualifiers and denotes both outer and inner columns, the finalization from 0.3.0 makes the view fail with 42702.

Still open: a view that 0.4.0 has converted, and one whose inner table has all of the outer table's columns, are only listed. Each is stored
exactly like a valid view that means the inner columns, which must keep working. An outer table with column aliases is not recognized.

Test: `LostStarTest` and `EarlierDefinitionsTest`, whose `starOfAnOuterTableKeepsItsColumnsIfAnInnerTableHasAllOfThem` is expected to fail.
