# The replacement of passwords broke two kinds of routine

Status: fixed

Found by the independent test of the fixes of access control and schema changes, in [the fix for passwords in a body](routine-body-stores-password.md). No release has it.

Symptom: `CREATE PROCEDURE` got 0A000 if its body had an MD5 hash as a password. In a nested `DO`, a `%L` in a dollar-quoted string after one with a password gave 42601 for a value with a quote.

Cause: the verifier was computed with the checks of `CREATE ROLE`. `DynamicCommand` moved the edited text of concatenated strings into the first, whose quotes did not suit the value of the outer command.

Fix: an MD5 hash stays as it is, and fails when its statement runs. Each string keeps the placeholders of outer commands.

Cost: none.

Test: `StoredPasswordTest.md5ConstantFailsOnlyWhenItsStatementRuns` and `valueOfAnOuterCommandKeepsItsQuotes`.
