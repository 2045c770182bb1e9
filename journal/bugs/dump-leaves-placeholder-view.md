# A restored view returned one row of nulls

Status: fixed

Found by the independent test of the fixes to operations.

Symptom: a view that groups by a primary key and aggregates `char(n)` values stayed the placeholder of `pg_dump`. A row type, or a table with the name of its WITH query, in a `RETURN` body failed the restore of a table's rows.

Cause: `format_type` printed `character[]`, which means `character(1)[]`. `NameRewriter` left those names unqualified.

Fix: `ObjectNames.formatUnlimitedType` names every type without a modifier, and `NameRewriter.rewriteStatement` covers both names.

Failed attempts: none.

Cost: none.

Test: `RestoreOrderTest.placeholderOfAViewHasTheUnlimitedTypeOfACharArray` and `standardBodyRunsUnderTheEmptySearchPathOfARestore`, and `DumpRoundTripTest`.
