# A trigger that a cascade cannot fire makes it run as its caller

Status: fixed

Found by the independent test of roles. It is a cost of [following other tables](view-hides-substituted-table.md), and release 0.4.0 does not have it.

Symptom: a cascade's trigger only reads `customers`, whose `UPDATE` trigger uses the unqualified name `history`. Under a `search_path` that selects the caller's own `history`, the cascade runs as the caller, and can fail with 42501.

Cause: `ReachableRoutines` knows only the words of a quoted body. It follows the triggers and cascades of each table with such a name, whether the body reads or writes it.

Fix: a table counts as written if its name follows `INTO`, `UPDATE` or `DELETE`, or is in a string, or if the body has `EXECUTE` or `TRUNCATE`. Of any other, only the policies are followed.
That guess is safe, because [the check at the resolution](computed-name-hides-substituted-table.md) refuses what it misses.

Cost: none. All triggers of a written table still count, and so do those of a table behind a view or a standard body. A name stands for the tables of all schemas.

Test: `CodeAuthorsTest.triggerOfATableThatIsOnlyReadDoesNotChangeTheRoleOfAnAction`.
