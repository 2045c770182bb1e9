# PostgreSQL did not restore a table with uuid_generate_v4()

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: the table and its rows were missing there.

Cause: Ordo has that function without an extension, so the dump created none.

Fix: a dump's table definitions call `gen_random_uuid()` instead.

Cost: the restored definition names another function, which gives the same kind of UUID.

Test: `RestoreOrderTest.dumpedDefaultNeedsNoExtension`.
