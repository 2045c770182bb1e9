# CREATE TABLE with a key got 40001 beside other DDL

Status: fixed

Found by the check of [the fix for starving DDL](ddl-starves-beside-other-ddl.md).

Symptom: a query of two such statements failed at its first conflict, and a single one after 16.

Cause: the index build scans the new table's empty range. That counted as reading rows, which rules out further retries.

Fix: only rows that were found count.

Failed attempts: none.

Cost: none.

Test: `SchemaChangeFairnessTest.everySiteCommitsWithinTheAnswerTimeout`.
