# pg_dump left three more kinds of name unqualified

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: a view or table did not restore if it named a table's row type, an overload of a built-in function, or `CAST('s' AS regclass)`.

Cause: names were qualified by their syntax, which missed these forms.

Fix: definitions are qualified by what the binder has resolved, and the standard cast is recognized.

Cost: DDL binds each new definition once more, and the catalog shows schemas that its text did not have.

Test: `RestoreOrderTest.dumpedDefinitionsNameTheirSchemas`.
