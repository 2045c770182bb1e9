# NULLIF in a definition returns the wider type of its arguments

Status: open

Found by the independent test of clients at 93666bfc.

Symptom: In a view, a table's expressions, a `RETURN` or `BEGIN ATOMIC` body, CREATE TABLE AS and the arguments of CALL, `nullif` of a `date`,
`timestamp` or `real` and a wider type has the wider type. In any statement, a computed `timestamp` that is compared with a `timestamptz` moves
forward if the session's time zone skips it. Cast the second argument to the type of the first.

Cause: The comparison casts both arguments to the wider type.

Fix: Only [in queries and modifications](bug-nullif-widens-type.md). Stored text has no version, so a change of its type would break existing
views and indexes. A fix has to write a cast into new definitions.

Failed attempts: none.

Cost: none.

Test: `NullIfTest`, expected to fail.
