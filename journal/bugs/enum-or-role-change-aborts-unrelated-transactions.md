# A change of an enum or a role aborts transactions that do not use it

Status: open for a role that owns objects; otherwise fixed from cluster version 6

Found by the comparison of the promises with the reference at e16199f4.

Symptom: a transaction that cannot be replayed got 40001 after a concurrent `ALTER TYPE ... ADD VALUE`, or a change of a role's name or memberships, although it had used neither.

Cause: `CatalogInvalidation` gave these changes the key on which every transaction depends. Types embed an enum's labels, and no commit listed the roles whose privileges it had used.

Fix: a change of an enum counts as a change of each table, view and routine that uses it, and a PL/pgSQL variable records its enum. A commit lists the roles of its session,
and a change of a role invalidates that role and its members.

Left: if one of those roles owns an object or has created a trigger, the change still aborts every such transaction. Views, definer functions, referential actions and
expressions of tables use the privileges of owners, also of a partition's ancestors, and cached plans do not record them. A dependency that is missed there would be a wrong result.

Failed attempts: none.

Cost: a commit that lists its dependencies has one more key for each role of its session. Each change of an enum or a role searches the catalog once on the apply thread.

Test: `EnumAndRoleConflictTest` and `ConflictScopeTest.changeOfUnusedObjectAbortsNoCertifiedTransaction`. `ConflictScopeTest.changeOfUnusedOwnerAbortsCertifiedTransaction` is expected to fail.
