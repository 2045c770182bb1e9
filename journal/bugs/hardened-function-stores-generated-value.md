# A function with an empty search path stored any value in a generated column

Status: fixed

Found by the independent test of the fixes at ce775fc4. No release had the bug.

Symptom: an INSERT through EXECUTE got no 428C9.

Cause: it was taken for [a restore](data-only-inserts-are-not-restored.md), with whose session it shares its plans.

Fix: the plan raises 428C9 when it runs under a routine's own role or search path.

Cost: none known.

Test: `GeneratedColumnMigrationTest.functionWithAnEmptySearchPathCannotStoreAGeneratedValue`.
