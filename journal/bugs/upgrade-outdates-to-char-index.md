# A change of to_char outdated indexes of 0.2.0

Status: fixed

Found by the independent test of the SQL fixes at d4e686d.

Symptom: after the upgrade, an index on an immutable function that calls `to_char` of a float missed rows.

Cause: `to_char` had been given PostgreSQL's limit of digits, and its sign of a rounded zero.

Fix: that change is undone.

Cost: the documented difference from PostgreSQL stays.

Test: `EarlierDefinitionsTest`.
