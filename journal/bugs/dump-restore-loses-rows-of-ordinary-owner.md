# A restore left the tables of an ordinary owner empty

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: COPY failed with "permission denied for schema" for a table whose CHECK calls a function.

Cause: stored expressions were bound with the owner's USAGE on the function's schema at each use, and pg_dump grants that last.

Fix: as in PostgreSQL, USAGE is checked when the definition is created. Replay below cluster version 4 keeps the check.

Cost: revoking USAGE no longer stops an existing definition. Until the upgrade is finalized, a statement that relies on that is not replayed.

Test: `RestoreOrderTest`.
