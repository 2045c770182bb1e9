# An index that reached a changed call through a view was not rebuilt

Status: fixed

Found by the independent test of the fixes of access control and schema changes.

Symptom: an IMMUTABLE function selected from a view, whose function called the user's own `unaccent`. After the finalization, a lookup missed a row, and the unique index accepted a duplicate.

Cause: `ReachableRoutines` [followed no view](view-hides-substituted-table.md), so `FunctionRevisions` examined neither the view's query nor its routines.

Fix: the finalization of cluster version 6 examines both, for the corrections of all releases. The migration to version 5 still decides as release 0.4.0 does. The rebuild's search path and its check for ambiguous names cover those routines too.

Failed attempts: none.

Cost: an index is also rebuilt if a word of its function's quoted body merely equals the name of a view with a corrected call.

Test: `HiddenRoutineTest.finalizationRebuildsAnIndexThatReachesTheBuiltinFunctionThroughAView` and `indexIsOutdatedIfAViewOfItsRoutineHasACorrectedCall`.
