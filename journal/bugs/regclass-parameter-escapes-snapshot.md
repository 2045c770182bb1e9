# A regclass parameter or result ignored the snapshot

Status: fixed

Found by the independent test of the fixes at bfa76281. 13a8d40 has it too.

Symptom: after another client's RENAME and CREATE, `attrelid = $1::regclass` found no columns in an open transaction, and `oid::regclass`
printed the new name beside the old `relname`.

Cause: until a transaction had written, the session resolved and printed these names in the site's latest catalog.

Fix: once it has a snapshot, they use the transaction's catalog. Bind first moves the snapshot after the grant of a lock.

Failed attempts: the first fix also [certified the lookup](name-parameter-escapes-certification.md). The independent test of the fixes at cc37024a
showed needless aborts, so that part was undone.

Cost: none.

Test: `ReadFreshnessTest.objectNamesInParametersAndResultsAreThoseOfTheSnapshot` and the `objectNameParameter` cases.
