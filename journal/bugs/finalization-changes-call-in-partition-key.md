# The finalization changed a call in a partition key

Status: fixed outside `public`, and for a partition key at a finalization. In `public`, open for generated columns and checks, and for a restore of a backup of 0.4.0

Found by the independent test of operations. It is a regression of [the preference for a routine of the caller's schema](restored-index-uses-builtin-function.md), and no release has it.

Symptom: a partition key's quoted body called `unaccent`, which its schema also had outside the writers' search path. After the finalization, lookups found 2 of 5 rows, and a dump restored 2.

Cause: cluster version 6 changes the meaning of that call, and only indexes were examined.

Fix: outside `public`, the call keeps following the search path. Under a restore's empty path, a body that computes only partition keys gets the built-in function, as in 0.4.0; each partition's constraint checks the result.
In `public`, `ordo_finalize_upgrade` gets 55000 until such a call is qualified. `ordo_outdated_definitions` lists it as `ambiguous call` in any schema, also for a generated column.

Rejected without a prototype: keeping the former meaning in `public` too. A dump could not preserve it.

Still open, if the routines are in `public` and the writers' path lacks it: generated values keep the results of the former function, checks are not validated again, and the restore of a backup changes the cluster version without the check.

**Cost:** the refusal also meets a key whose writers all had `public` in their path, and so would have stayed correct.

Test: `HiddenRoutineTest.finalizationRequiresAQualifiedCallInAPartitionKey` and `partitionKeyOutsidePublicKeepsItsFunction`. `generatedValueKeepsItsFunctionAtTheFinalization` is expected to fail.
