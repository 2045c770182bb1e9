# A parameter could not have a type that its transaction had created

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: Parse answered 0A000.

Cause: declared types were resolved in the committed catalog.

Fix: Parse and PREPARE use the transaction's catalog.

Cost: none.

Test: `StatementDescriptionTest.parameterCanHaveATypeOfItsOwnTransaction`.
