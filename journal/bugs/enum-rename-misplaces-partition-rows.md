# RENAME VALUE left rows in the wrong partition

Status: fixed

Found by the independent test of clients at 71122c50. Release 0.4.0 has it too.

Symptom: with `PARTITION BY LIST ((state::text))`, `WHERE state::text = 'free'` missed the rows whose label had been renamed to that.

Cause: the rename examined indexes and generated columns for casts of the enum, but not partition keys.

Fix: it gets 0A000 while a partition key has such a cast. PostgreSQL refuses the key itself.

Cost: such a table must be partitioned by the enum column before a label can be renamed.

Test: `StoredNamesTest.labelWhoseSpellingIsAPartitionKeyCannotBeRenamed`.
