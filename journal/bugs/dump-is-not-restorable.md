# A successful dump did not restore

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: a view, a table, a function or a table's rows were missing after the restore.

Cause: `pg_depend` lacked a view's dependency on the primary key that it groups by, and a parameter default's on its functions. `currval('s')` and the names in a `RETURN` or `BEGIN ATOMIC` body were stored without their schema, and a dump runs with an empty `search_path`.

Fix: `DependencyCatalogs` lists these dependencies, those of CHECK constraints, and a rule for each view, which `pg_dump` needs to define the view after the key. `StandardBodies` qualifies the names of such a body when it is defined.

Failed attempts: none. Storing the definer's `search_path` with the routine was rejected: it would also change what the routine's callees see.

Cost: such a body no longer follows the caller's `search_path`, as in PostgreSQL. Routines that an earlier release stored must be defined again.

Test: `DumpRoundTripTest`.
