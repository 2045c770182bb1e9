# Under an empty `search_path`, an owner stored any value in a generated column

Status: fixed

Found by the independent test of the known limits at e16199f4.

Symptom: an INSERT of 999 for `price * 2` succeeded, where PostgreSQL gives 428C9.

Cause: the empty search path alone was taken for [a restore](dump-of-unvalidated-expression-is-not-restored.md), although hardened applications use
it too.

Fix: the session must also have turned `check_function_bodies` off, as every dump does, unless the column may hold other values anyway: after a type
change, or after a SET EXPRESSION from cluster version 6 on.

Rejected: relying on the column alone. A dump of the data could then not be restored into a schema that was created anew.

Cost: a catalog property. A session that imitates a restore in both settings can still store such a value, and its transaction is not replayed.

Test: `GeneratedValuesTest`.
