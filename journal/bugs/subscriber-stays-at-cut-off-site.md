# A subscriber never left a cut-off site

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: it reconnected to its first host for the whole partition.

Cause: the site accepted the login, so libpq never tried the next host.

Fix: a cut-off site refuses a replication connection with 57P03.

Cost: a cut-off site serves no replication connection, not even for stale reads.

Test: `SlotFailoverTest.cutOffSiteRefusesAReplicationConnection`.
