# RETURN QUERY rounded values

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: 1.5 became 2 in an integer column, and a timestamp lost its time. PostgreSQL raises 42804.

Cause: the columns were converted by assignment casts.

Fix: a conversion that changes a number or a time raises 42804. Exact ones, and those between floats and numeric, stay,
because programs rely on them.

Cost: functions that relied on the rounding need a cast.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
