# A regclass parameter or result ignored the snapshot

Status: fixed

Found by the independent test of the fixes at bfa76281. 13a8d40 has it too.

Symptom: after another client's RENAME and CREATE, `attrelid = $1::regclass` found no columns in an open transaction, and `oid::regclass`
printed the new name beside the old `relname`.

Cause: until a transaction had written, the session resolved and printed these names in the site's latest catalog.

Fix: once it has a snapshot, they use the transaction's catalog. A parameter's lookup is certified, as it is after a write.

Failed attempts: none.

Cost: a transaction that binds such a name after its first read, and then writes, gets 40001 beside DDL, as with a literal.

Test: `ReadFreshnessTest.objectNamesInParametersAndResultsAreThoseOfTheSnapshot`.
