# A literal before BETWEEN lost its time of day

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a timestamp literal between a date and a timestamp was cut to a date, in statements and in views.

Cause: a shared plan has one parameter for the literal, and a view stored it in the form of its last type.

Fix: such a statement gets a plan of its own. A view stores a form that has the same value in each type.

Cost: views that were created with such a literal must be created again; below cluster version 4, such a statement is not
replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
