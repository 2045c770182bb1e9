# INSERT ... SELECT evaluated in the wrong order

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: `currval` gave the previous row's `nextval`.

Cause: the select list was evaluated in the order of the table's columns, among the defaults.

Fix: where `EvaluationOrder` finds that the order matters, the select list is computed first.

Cost: below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
