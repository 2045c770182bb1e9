# A rename while a view was dropped made a body delete all rows

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: `id = cancel.id` then compared a parameter with itself.

Cause: a statement that names a missing object cannot be bound, so no change was followed or refused.

Fix: a drop first qualifies every column of the statement and writes its parameters as `$n`, so that no name can denote
anything else later. While it cannot be bound, `UnboundStatements` refuses to rename a column that it may name.

Cost: such a migration gets 0A000, and must recreate the routine, as in PostgreSQL. So does dropping a called function in
whose place an overload would run; CASCADE then drops the routine.

Test: `BodyMigrationTest`.
