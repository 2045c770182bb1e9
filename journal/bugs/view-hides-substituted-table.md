# A view hid a substituted table from the guard of referential actions

Status: fixed

Found by the independent test of the fixes of access control and schema changes.

Symptom: a cascade fired a trigger that read a view, whose function read `rates`. A caller with its own `rates` first in its `search_path` made the trigger store its value with the owner's privileges.

Cause: `ReachableRoutines` followed only routines, so `Namesakes` did not see the names in that function. The same held behind the triggers, expressions, partitions and cascades of another table.

Fix: one traversal, which `CalledRoutines` shares, follows the dependencies of each object and the relations that a quoted body names. For a table, it adds its triggers, its partitions and the tables that its cascades change.

Failed attempts: the traversal first ran for every action, and was cubic: a cascade to 300 tables whose triggers read their parent took 30 s in the independent test of roles.
It now runs only once the path selects a substitute for some name, and finds routines by their first word.

Cost: more actions run as their caller, and more index builds get 42501, under a path that selects another role's namesake.
Under such a path, the traversals can be [quadratic](cascade-traversal-is-quadratic.md).

Test: `CodeAuthorsTest.referentialActionFindsANamesakeBehindARelation` and `codeIsExaminedOnlyUnderAPathThatSelectsANamesake`.
