# A dump had the constraints of an unfinished schema change

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: they were restored as NOT VALID, although the change then failed.

Cause: an online change stores its constraints at its start.

Fix: the catalog that pg_dump sees omits them.

Cost: a dump that is taken during a change that then succeeds lacks its indexes and constraints.

Test: `RestoreOrderTest.dumpOmitsTheConstraintsOfAnUnfinishedSchemaChange`.
