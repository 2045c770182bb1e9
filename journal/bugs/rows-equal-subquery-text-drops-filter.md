# A subquery of equal text removed a view's filter

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a view returned a row that its EXISTS condition excludes.

Cause: subqueries were equal if their texts and outer slots were, although their names denoted different WITH queries or
columns.

Fix: `SubqueryIdentities` also compares what the names denote.

Cost: below cluster version 4, such a statement is not replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
