# A trigger that a cascade cannot fire makes it run as its caller

Status: open

Found by the independent test of roles. It is a cost of [following other tables](view-hides-substituted-table.md), and release 0.4.0 does not have it.

Symptom: a cascade's trigger only reads `customers`, whose `UPDATE` trigger uses the unqualified name `history`. Under a `search_path` that selects the caller's own `history`, the cascade runs as the caller, and can fail with 42501.

Cause: `ReachableRoutines` knows only the words of a quoted body. It follows the triggers and cascades of each table with such a name, whether the body reads or writes it.

Fix: only [for qualified names](qualified-name-demotes-cascade.md). The rest needs the parsed statements of a body.

Failed attempts: none was built. To guess a write from the neighboring words would miss some, and the guard must fail closed.

Cost: none.

Test: `CodeAuthorsTest.triggerOfATableThatIsOnlyReadDoesNotChangeTheRoleOfAnAction` is expected to fail.
