# Django's widening migrations rewrote their table

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: `TYPE bigint USING sold::bigint` always got 40001 beside writers.

Cause: any USING clause caused a rewrite.

Fix: the column itself, or its cast to the new type, does not.

Cost: none.

Test: `WideningMigrationTest`.
