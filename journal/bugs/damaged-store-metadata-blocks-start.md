# Damaged store metadata prevents every start

Status: fixed

Found by the independent test of the core at 13a8d40.

Symptom: A missing MANIFEST, or a damaged CURRENT or ORIGIN, ended each start.

Cause: They were reported as I/O errors.

Fix: They count as damage. So do table files without CURRENT, where RocksDB would create an empty store.

Failed attempts: The start after the quarantine still read the damaged store's ORIGIN.

Cost: none.

Test: `SiteFaultTest.firstSiteOfGrownClusterReplacesStoreWithDamagedMetadata`.
