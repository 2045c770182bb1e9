# Two kinds of view do not restore from a dump

Status: open

Found by the independent check of release 0.4.0, and repeated with `pg_dump` and `psql` at 0133d6e3.

Symptom: the restore omits a view, with an error, if a later overload with defaults has made one of its calls ambiguous, or if it has `VALUES (t.*)` of a table without columns.
PostgreSQL 15 fails on its own dumps of both.

Cause: a dump has the view as text. No cast tells those overloads apart, and the list of values is printed empty.

Fix: none. Drop the later overload, or rewrite the view, before the dump.

Failed attempts: none was built.

Test: `UnrestorableViewTest`, which is expected to fail.
