# A dump restored with a partition detached

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: after a generated column of a partitioned table was widened, the ATTACH PARTITION of the dump failed.

Cause: `ExportedColumns` hid the expression only in the partitions whose stored values differ from it.

Fix: it hides the expression in the whole hierarchy.

Cost: none known.

Test: `GeneratedValuesTest.dumpHidesAnExpressionInAllPartitionsOrInNone`.
