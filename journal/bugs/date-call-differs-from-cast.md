# date(ts) was another expression than ts::date

Status: fixed

Found by a comparison with PostgreSQL 15. 13a8d40 has it too.

Symptom: `SELECT date(ts) ... GROUP BY ts::date` got 42803. DISTINCT with ORDER BY, ON CONFLICT and indexes did not match the two either.

Cause: `date` is the only built-in function with the name of a type. Every other such call is bound as a cast.

Fix: From cluster version 4, this one is too. The values are the same, so stored indexes stay valid.

Failed attempts: none.

Cost: The error remains until the upgrade is finalized, because a call and a cast have different costs in replay.

Test: `query_forms.sql` in `ScriptedComparisonTest`.
