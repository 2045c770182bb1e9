# A restored dump lacked an index on a RETURN body

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: the index build failed with 42501, so the restored table accepted duplicates.

Cause: the build runs as the table's owner, whose GRANT of USAGE comes last, and each call of a standard body checked USAGE for its names.

Fix: such a body needs no USAGE for an enum, or for a routine without SECURITY DEFINER whose defaults name no object.
Other names still do, because any role can mark a
body as a standard one.

Cost: a role that writes its own standard body can name an enum, or such a routine, in a schema that it may not use. It still needs EXECUTE.

Test: `RestoreOrderTest.indexOnAStandardBodyIsBuiltBeforeItsOwnerMayUseItsSchema`.
