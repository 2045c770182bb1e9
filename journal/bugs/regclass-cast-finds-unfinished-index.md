# A cast to regclass found the index of an unfinished schema change

Status: fixed

Found by the independent review of fixes at bfa76281.

Symptom: The site of an online `ALTER TABLE ADD UNIQUE` was killed. A migration probed with `'name'::regclass`, found the index and skipped its DDL.
The cluster then removed the index, and a duplicate committed.

Cause: [The earlier fix](catalogs-list-unfinished-constraint.md) covered `to_regclass`, but not literals, casts and parameters.

Fix: All three use `ObjectNames.resolveListedOid`, which gives 42P01 for such an index. A replay below cluster version 4 still resolves it.

Failed attempts: none.

Cost: none.

Test: `PendingIndexNameTest`.
