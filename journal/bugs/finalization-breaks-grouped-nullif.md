# A view that grouped by NULLIF failed once the upgrade was finalized

Status: fixed

Found by the independent test of the fixes at bfa76281. No release has it.

Symptom: A view of release 0.2.0 with `SELECT nullif(day, now())::date ... GROUP BY nullif(day, now())` gave 42803 from cluster version 4 on.

Cause: To keep a local time that the time zone skips, a stored cast of NULLIF was bound as another expression, which no longer contained the grouping key.

Fix: That is undone. Stored NULLIF binds as in 0.2.0.

Failed attempts: none.

Cost: [A view moves such a time](nullif-widens-type-in-definitions.md), as it did in 0.2.0.

Test: `EarlierDefinitionsTest.storedCastOfNullIfMatchesItsGroupingKey`.
