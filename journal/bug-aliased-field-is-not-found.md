# (alias).column ignores column aliases

Status: open in views and standard bodies; fixed elsewhere

Found by the independent test of the fixes at ce775fc4. For a table, release 0.2.0 has the bug.

Symptom: `(r).origin FROM routes r(destination, origin)` returned the other column.

Cause: [a whole row has the names of its row type](bug-whole-row-of-function-shows-aliases.md), but PostgreSQL reads `(r).origin` as `r.origin`.

Fix: a direct field selection sees the aliases. For a table in a view or a standard body it still does not, because stored texts rely on that.

Test: `names_and_records.sql` in `ScriptedComparisonTest`. `EarlierDefinitionsTest.viewSelectsAFieldByItsColumnAlias` is expected to fail.
