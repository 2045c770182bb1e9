# A `RETURN` or `BEGIN ATOMIC` body kept a schema's former name

Status: fixed

Found by the independent test of the fixes to operations. The first [fix of dumps](dump-is-not-restorable.md) caused it, and no release has it.

Symptom: after `ALTER SCHEMA ... RENAME`, such a routine failed, or wrote to a new schema of the old name.

Cause: its names were stored with their schema, and no rename rewrote them.

Fix: `StandardBodies` marks these bodies with a leading comment, and rewrites them at each rename.

Failed attempts: none. A catalog field instead of the comment would need cluster version 4.

Cost: `pg_proc.prosrc` shows the comment. Each ALTER TABLE and rename parses all such bodies.

Test: `comparison/routines.sql`.
