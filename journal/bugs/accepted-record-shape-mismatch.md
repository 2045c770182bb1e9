# A record of the wrong shape was padded or cut

Status: fixed

Found by the comparison with PostgreSQL at 13a8d40.

Symptom: RETURN accepted a record with too few or too many fields.

Cause: it converted as an assignment does.

Fix: `TypedValue.convertResult` raises 42804.

Cost: functions that relied on the padding now fail, as in PostgreSQL.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
