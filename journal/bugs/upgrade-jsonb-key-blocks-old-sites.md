# A `jsonb` index made its table unwritable at sites of 0.1.0

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: each INSERT at an old site got 0A000.

Cause: `IndexCommands` did not check the cluster version.

Fix: a `jsonb` key needs cluster version 3.

Failed attempts: none.

Cost: none.

Test: `UpgradeTest.storesNewSqlOnlyOnceAllSitesKnowIt`.
