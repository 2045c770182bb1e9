# The upgrade from 0.1.0 forgot request ids and locks

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** An expired id from before the upgrade resolved as `aborted`, and a lock from before it excluded nobody.

**Cause.** Below cluster version 3, commits do not enter the Bloom filter, and a transaction's lock was only a certified key.

**Fix.** A site that sees version 3 begin adds the stored ids to the filter, with ordinary commits (`RequestFilterBackfill`).
Below that version, an exclusive transaction lock also takes the lock that 0.1.0 has for sessions. The holder of a shared one gets
40001 if it commits a write after the upgrade.

**Failed attempts.** None.

**Cost.** Such a lock takes a commit latency during the upgrade. Not covered: ids that expire before they are added, upgrades that
an earlier release completed, and locks taken at earlier releases' sites.

**Test.** `UpgradeGuardsTest`.
