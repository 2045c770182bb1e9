# After the upgrade, queries ignored an index whose time zone is a column

Status: fixed

Found by the independent test of the fixes at 332acbb. No release had the bug.

Symptom: lookups became table scans, although no row had the zone MSK.

Cause: [such an index may hold entries of 0.1.0](unique-msk-index-accepts-duplicate.md), and its definition does not tell.

Fix: the first query at a site that would otherwise scan the table has `IndexVerifier` compare the index with the table. If they agree,
queries use it. An older snapshot is compared again, and gets 40001 if the index was still wrong there. From cluster version 4 on, the site records
the result in the catalog within 10 s, so that replays use the index too.

Cost: until then, one scan after each start of a site, and at cluster version 4 no replay of statements that use the index. Recording it is a schema change.

Test: `IndexRebuildTest`, `EarlierDefinitionsTest.indexWithAChangedFunctionIsExactBeforeAndAfterItsRebuild`. The finalization now rebuilds such an index.
