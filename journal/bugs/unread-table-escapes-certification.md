# A block committed with the outdated definition of a table that it had not read

Status: fixed

Found by the independent test of the fixes at 98b4f529. 13a8d40 has it too.

Symptom: A statement that cannot be replayed used a table in `%TYPE`, under `LIMIT 0`, or in a `LEFT JOIN ... ON false`. A migration changed the
table's columns and saw none of the block's rows. The block still committed what it had computed from the old columns.

Cause: The read set had only the definitions of tables whose keys were read or written, and of row types in casts, declarations and signatures.

Fix: It also has those of every table that a statement names, and of the relation in each `%TYPE`.

Failed attempts: The fixes of `bug-catalog-use-escapes-certification.md` and `bug-signature-row-type-escapes-certification.md` missed these uses.

Cost: Such a transaction gets 40001. If one of its statements cannot be replayed, it now also conflicts with DDL on the tables of its other statements.

Test: `ConflictScopeTest.receivedResultDependsOnItsEnumLabelsAndRowTypes`.
