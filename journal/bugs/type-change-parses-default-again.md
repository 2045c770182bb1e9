# ALTER TYPE parsed a quoted default as the new type

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: `numeric DEFAULT '0.0'` could not become `bigint`, and a `char(5)` default gained trailing spaces as `text`. Literals in
checks and indexes changed their values too.

Cause: the default is stored as text, without its type.

Fix: `LiteralTypeKeeper` adds a cast to the old type. Where no assignment cast leads to the new one, PostgreSQL refuses the change,
and Ordo still parses the text.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
