# Under a path with a namesake, a cascade takes quadratic time in the tables with triggers

Status: open for triggers that write their parent

Found by the independent test of roles. It is a cost of [following other tables](view-hides-substituted-table.md), and release 0.4.0 does not have it.

Symptom: the caller lacks the owner's privileges, and its `search_path` selects another role's table or type among several of one name.
The first cascade after DDL to 200 tables whose triggers read their parent took 1.9 to 2.6 s, against 0.5 to 0.7 s under another path.

Cause: each `ForeignKeyLink` has its own `Namesakes`, whose traversal goes from the child's trigger to the parent, and from there to all children.

Fix: the traversal [does not follow a table that is only read](unreachable-trigger-demotes-cascade.md). For the rest, one search per catalog, backwards from the routines that use the selected name, would serve all links.

Failed attempts: skipping the traversal under other paths, and an index of routines by their first word, reduced it only from cubic time.

Cost: none.

Test: `CodeAuthorsTest.cascadesExamineEachRoutineOnlyAFewTimesUnderAPathWithANamesake` counts the examined routines. `cascadesThatWriteTheirParentExamineEachRoutineOnlyAFewTimes` is expected to fail.
