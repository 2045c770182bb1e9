# A backup of a site with a slow clock was accepted for an earlier target

Status: fixed

Found by the independent test of operations at 71122c50.

Symptom: with that site's clock 60 s slow, `restore --to-time` succeeded with a DELETE that began 6 s after the target.

Cause: the target was compared only with the backup's time, which is that of one clock.

Fix: it is also compared with the time that a majority's leases had reached in the backup's state. That works for existing backups too.

Failed attempts: the first version counted stopped voters as slow clocks, as an independent test of it showed. The second ignored standbys. A majority of all sites whose leases follow the backup now suffices too.

Cost: none.

Test: `PointInTimeRecoveryTest.refusesBackupThatASlowClockHasStampedBeforeTheTarget`.
