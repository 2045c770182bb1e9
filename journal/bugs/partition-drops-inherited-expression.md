# A partition could drop its inherited generation expression

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: the parent's generated column then stored NULL. SET EXPRESSION on a partition gave it other values, and a dump that did not restore.

Cause: neither action was among those that a partition refuses.

Fix: both get 42P16 if the result differs from the parent's expression. A restore may set that of a partition first.

Cost: a partition cannot have an expression of its own.

Test: `partition_changes.sql` in `ScriptedComparisonTest`, and `GeneratedValuesTest`.
