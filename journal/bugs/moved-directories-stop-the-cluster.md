# Moved data directories stop the cluster

Status: fixed

Found by the independent test of the project's records at 13a8d40.

Symptom: After a clean stop, two of three data directories were copied to another location, and no site served.

Cause: A copy is suspect, because it may be old.

Fix: At a clean stop, `CleanStopFile` writes a fingerprint beside `ordo.conf`, and the next start removes it. A copy that
matches it is current. If that file is copied too, as in a move to another machine, the copy cannot be told from an old
backup, and stays suspect.

Failed attempts: none. Resuming once all voters are connected was rejected: two old copies beside a lagging site would lose
commits silently.

Cost: none.

Test: `SiteFaultTest.trustsOnlyCopyOfLastCleanStop`.
