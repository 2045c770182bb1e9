# (alias).column ignored column aliases

Status: fixed

Found by the independent test of the fixes at ce775fc4. For a table, release 0.2.0 has the bug.

Symptom: `(r).origin FROM routes r(destination, origin)` returned the other column. CREATE TABLE AS took that column's type.

Cause: [a whole row has the names of its row type](whole-row-of-function-shows-aliases.md), but PostgreSQL reads `(r).origin` as `r.origin`.

Fix: a direct field selection sees the aliases. Stored text still binds as it did, so a new view or standard body is stored with
`r.origin`. Where stored text relies on the table's own name, a dump and a rewrite after a rename write `(COALESCE(r.*)).origin`. Both forms
have one meaning in every release and in PostgreSQL (`AliasedFields`).

Failed attempts: the first fix left out views and standard bodies.

Cost: a definition with a field selection and column aliases is bound once more. An existing one keeps the column that it had, until it is
created again from its source, from `pg_get_viewdef` or from a dump of an earlier release. So does a body that was created before its table.
A standard body of an earlier release is stored like a string, so it sees the aliases from the upgrade on.

Test: `names_and_records.sql` in `ScriptedComparisonTest`; `EarlierDefinitionsTest.viewKeepsItsMeaningInTheMigrationAndInItsPrintedText` and
`storedSelectionIgnoresColumnAliasesAlsoAfterARestore`.
