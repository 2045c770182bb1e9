# The finalization changed a call in a partition key

Status: fixed for a partition key at a finalization. Open for generated columns and checks, and for a restore of a backup of 0.4.0

Found by the independent test of operations. It is a regression of [the preference for a routine of the caller's schema](restored-index-uses-builtin-function.md), and no release has it.

Symptom: a partition key's quoted body called `unaccent`, which its schema also had outside the writers' search path. After the finalization, lookups found 2 of 5 rows, and a dump restored 2.

Cause: cluster version 6 changes the meaning of that call, and only indexes were examined.

Fix: `ordo_finalize_upgrade` gets 55000 until such a call is qualified. `ordo_outdated_definitions` lists it as `ambiguous call`, also for a generated column.

Rejected without a prototype: keeping the former meaning for such routines. It depends on each writer's search path, which is not recorded, and a dump could not preserve it.

Still open: generated values keep the results of the former function, checks are not validated again, and the restore of a backup changes the cluster version without the check.

**Cost:** the refusal also meets a key whose writers all had that schema in their path, and so would have stayed correct.

Test: `HiddenRoutineTest.finalizationRequiresAQualifiedCallInAPartitionKey`. `generatedValueKeepsItsFunctionAtTheFinalization` is expected to fail.
