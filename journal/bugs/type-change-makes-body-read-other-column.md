# A type change in steps made a RETURN body read other columns

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: after the swap of the columns each call failed, and after a later ADD COLUMN it exchanged two columns.

Cause: the body's names were preserved by column aliases, which go by position, and DROP COLUMN left those.

Fix: `StatementRewriter` qualifies and renames the references instead. Aliases remain only as a fallback, as for USING.

Cost: nothing that a statement with column aliases reads can be dropped.

Test: `BodyMigrationTest`.
