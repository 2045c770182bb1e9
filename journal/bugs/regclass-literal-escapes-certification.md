# A regclass literal was not certified

Status: fixed

Found by the independent review of fixes at bfa76281. Release 0.2.0 has it too.

Symptom: A statement that could not be replayed stored `(SELECT 'prices'::regclass::oid)`. A concurrent migration replaced the table and saw no row.
Both committed, and the row held the oid of the dropped table.

Cause: Such a statement is certified against only the objects that it uses. The planner folded the literal without adding its object to them.
A cast at execution omitted a sequence in the same way.

Fix: Both add the named object, or the table of a named index.

Failed attempts: none.

Cost: A statement that cannot be replayed gets 40001 beside DDL on an object that it only names in a literal.

Test: `ConflictScopeTest.regclassValueDependsOnItsObject`.
