# A BEGIN ATOMIC body of an earlier release follows its caller's search path

Status: open

Found by the review of the fix for captured calls.

Symptom: another function or table could take the place of one that the body names.

Cause: 0.1.0 and 0.2.0 stored `RETURN x` exactly as `AS 'SELECT x'`, whose names PostgreSQL resolves at each call, and likewise BEGIN ATOMIC.

Fix: in part. `UnmarkedBodies` refuses another role's routine that would capture a call under the routine's own search path, or its schema
and `public`. `UnmarkedBodyCheck` binds each statement under that path and under the caller's. If the objects differ, the call gets 0A000
where the body has the form of RETURN, or where another role's function, or its relation under SECURITY DEFINER, would be used.
From cluster version 4 on, the catalog marks new string bodies, which neither check affects. `CREATE OR REPLACE` settles either form.

Still open: in a body with FROM or a modification, the caller's path can select another table, or another function of the same owner.

Rejected: refusing those too, or binding them in the routine's schema, breaks `AS 'SELECT ... FROM orders'` that serves one schema for each
tenant. That is stored byte for byte like the BEGIN ATOMIC body, so no rule can be right for both.

Cost: the refusals also cover an earlier string body that is stored alike.

Test: `EarlierDefinitionsTest`. `unmarkedAtomicBodyKeepsItsTable` is expected to fail.
