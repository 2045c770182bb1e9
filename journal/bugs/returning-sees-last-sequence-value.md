# RETURNING saw the side effects of later rows

Status: fixed

Found by a comparison with PostgreSQL at 784a217.

Symptom: `UPDATE ... SET n = nextval(...) RETURNING currval(...)` gave the last value in each row.

Cause: all rows were computed before the first was written.

Fix: if RETURNING or ON CONFLICT can observe that, the statement reads a snapshot and works row by row.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
