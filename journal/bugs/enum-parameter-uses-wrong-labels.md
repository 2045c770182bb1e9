# An enum parameter stored the wrong label

Status: fixed

Found by the independent test of transactions at 13a8d40.

Symptom: after RENAME VALUE in the same transaction a parameter stored another label, and after a rolled-back ADD VALUE one that
did not exist.

Cause: Bind chose between the prepared type and the latest committed one by their numbers of labels.

Fix: Bind uses the transaction's catalog. EXECUTE casts its arguments to the qualified name of the type.

Failed attempts: the first fix missed that the grant of a lock moves the snapshot at the next statement. Bind now moves it.

Cost: none.

Test: `StatementDescriptionTest.enumParameterUsesTheLabelsOfItsTransaction` and
`argumentOfExecuteHasThePreparedEnumTypeUnderAnySearchPath`.
