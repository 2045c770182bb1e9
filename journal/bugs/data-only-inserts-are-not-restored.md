# A data-only dump with --inserts did not restore under SET EXPRESSION ... NOT VALID

Status: fixed

Found by: the independent test of the fixes at 332acbb.

Symptom: each INSERT into that table got 428C9 if the target already had the expression. Release 0.2.0 restored the rows, with other
values. COPY failed too, beside a check that is NOT VALID and requires the computed value.

Cause: [the dump has the stored values](dump-loses-values-under-unvalidated-expression.md), which only COPY could store in a generated
column.

Fix: `RestoredColumns` also covers the forms of INSERT that pg_dump writes. A row whose dumped values a constraint refuses gets computed ones.

Cost: under an empty `search_path`, the table's owner gets no 428C9 for such an INSERT.

Test: `RestoreOrderTest.ownerRestoresDumpedInsertionsIntoATableThatHasTheExpression` and `restoreComputesAValueThatAnUnvalidatedCheckRefuses`.
