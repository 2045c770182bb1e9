# A RETURN or BEGIN ATOMIC body of an earlier release follows its caller's search path

Status: open

Found by the review of the fix for captured calls.

Symptom: another function could take the place of one that the body calls.

Cause: 0.1.0 and 0.2.0 stored `RETURN x` exactly as `AS 'SELECT x'`, whose names PostgreSQL resolves at each call.

Fix: in part. `UnmarkedBodies` refuses another role's routine that would capture a call under the routine's own search path,
or its schema and `public`. The rest cannot be fixed: the catalog does not tell the two forms apart, and binding both would
break string bodies that serve several schemas. `CREATE OR REPLACE` binds the body.

Cost: the refusal also covers a string body that is stored alike.

Test: `EarlierDefinitionsTest`. `unmarkedBodyIgnoresTheSearchPathOfItsCaller` is expected to fail.
