# A block committed with an outdated row type of a function's signature

Status: fixed

Found by the independent test of the fixes at 832a6d78. 13a8d40 has it too.

Symptom: a statement that cannot be replayed called a function that takes or returns a table's row type. A migration added a column to the
table, and the block still committed what it had computed from the old columns.

Cause: only casts and declared variables added a row type to the read set.

Fix: a call adds the row types of its routine's parameters and result.

Failed attempts: the fix of `bug-catalog-use-escapes-certification.md` missed signatures.

Cost: such a transaction gets 40001.

Test: `ConflictScopeTest.receivedResultDependsOnItsEnumLabelsAndRowTypes`.
