# A parameter with two uses took the first type

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: `VALUES ($1, $1)` for a date and a timestamp stored midnight.

Cause: the second use was a cast from the type of the first.

Fix: `Coercions.checkParameterType` raises 42P08, as PostgreSQL does, unless both are integer or string types.

Cost: a statement whose first type happened to be the wider one is refused too, and needs a cast on the first use.

Test: `ParameterTypesTest`.
