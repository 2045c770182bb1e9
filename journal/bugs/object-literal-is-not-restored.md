# Object names in literals lost a table or a view in a restore

Status: fixed

Found by the independent test of the fixes at ce775fc4. Release 0.2.0 has the bug.

Symptom: a table with `regclass DEFAULT 'orders'` preceded `orders`, and an earlier view's `regproc` literal had no schema.

Cause: only literals with certain casts counted as names.

Fix: for the dump's order and qualification, `LiteralReferences` considers every literal that spells an object's name.

Cost: a literal that only spells a name can count as a dependency, which [broke another restore](text-literal-breaks-restore.md).

Test: `StoredNamesTest.defaultDependsOnTheTableInItsUncastLiteral`, `EarlierDefinitionsTest.dumpQualifiesTheNamesOfAnEarlierView`.
