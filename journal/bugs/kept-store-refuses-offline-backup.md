# An offline backup is refused just after keep-store

Status: open

Found by the independent test of operations at 98b4f529.

Symptom: after `keep-store` has applied a saved log, and until the site starts, `ordo backup --config` fails with "manifest is missing".
With `--stale`, the backup has every commit.

Cause: `keep-store` discards the site's log, and a backup cannot tell that from a lost log.

Fix: none. A marker that outlived the next start would let a backup silently omit the commits of a lost log, which is worse than this refusal.

Failed attempts: none was made.

Cost: none.

Test: `OfflineSiteTest.keptStoreIsBackedUpBeforeItsNextStart`, which is expected to fail.
