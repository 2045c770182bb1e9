# A data-only dump with --inserts does not restore under SET EXPRESSION ... NOT VALID

Status: open

Found by: the independent test of the fixes at 332acbb.

Symptom: each INSERT into that table gets 428C9 if the target already has the expression. Release 0.2.0 restored the rows, with other
values.

Cause: [the dump has the stored values](bug-dump-loses-values-under-unvalidated-expression.md), which only COPY may store in a generated
column.

Fix: none yet. Dump with COPY or with the schema, or drop the expression during the restore. The dump itself is complete.

Test: `RestoreOrderTest.ownerRestoresDumpedInsertionsIntoATableThatHasTheExpression`, which is expected to fail.
