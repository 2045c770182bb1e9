# A change of an enum or a role aborts transactions that do not use it

Status: open

Found by the comparison of the promises with the reference at e16199f4.

Symptom: a transaction that cannot be replayed gets 40001 after a concurrent `ALTER TYPE ... ADD VALUE`, or a change of a role's name or memberships, although it has used neither.

Cause: `CatalogInvalidation` gives these changes the key on which every transaction depends. Types embed an enum's labels, and no commit lists the roles whose privileges it has used.

Not yet tried: recording both in the commit. A dependency that is missed there would be a wrong result instead of an abort.

Test: `ConflictScopeTest.changeOfUnusedObjectAbortsCertifiedTransaction` is expected to fail.
