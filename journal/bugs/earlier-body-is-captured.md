# A BEGIN ATOMIC body of an earlier release follows its caller's search path

Status: fixed

Found by the review of the fix for captured calls.

Symptom: another function or table could take the place of one that the body names.

Cause: 0.1.0 and 0.2.0 stored `RETURN x` exactly as `AS 'SELECT x'`, whose names PostgreSQL resolves at each call, and likewise BEGIN ATOMIC.

Fix: `AmbiguousBodies` refuses every call whose search path would tell the two forms apart, and `ordo_outdated_definitions` lists the routines to define again. See [the decision](../decisions/stored-bound-trees.md).

Cost: the refusals also cover an earlier string body that is stored alike.

Test: `EarlierDefinitionsTest`.
