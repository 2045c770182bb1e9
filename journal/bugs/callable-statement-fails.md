# pgjdbc's CallableStatement failed with an OUT parameter

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: the call got 42883.

Cause: the driver sends OUT parameters with the type `void`, which took part in overload resolution.

Fix: as in PostgreSQL, a function call omits such a parameter, and CALL takes it for an untyped NULL.

Cost: none.

Test: `CallableStatementTest`.
