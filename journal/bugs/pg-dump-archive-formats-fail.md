# `pg_dump` failed in every archive format

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: `-Fc`, `-Fd` and `-Ft` ended with 0A000.

Cause: `pg_shseclabel` was missing.

Fix: `EmptyCatalogs` has it.

Failed attempts: none.

Cost: none.

Test: `DumpRoundTripTest.restoresAnArchiveIntoPostgres`.
