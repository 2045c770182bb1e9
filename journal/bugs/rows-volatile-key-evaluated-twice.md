# A volatile key was evaluated twice

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: groups, sorted rows and partitions did not match their keys.

Cause: a shared plan has parameters in the select list but literals in the keys, so they did not match. Windows evaluated
their keys again after the sort.

Fix: such a statement gets a plan of its own, in which the key is computed into a slot that all its uses read.

Cost: below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
