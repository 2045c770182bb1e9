# One large message on slow links ends leases

Status: open

Found by the simulation of [chunks on slow links](chunks-on-slow-links-end-leases.md).

Symptom: statements get 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: a row, and a transaction of up to 512 KB, is one message. If it occupies the links for more than about half a second, heartbeats and leases wait behind it.

Fix: none yet. Splitting such a message into stored parts should work, but needs a new kind of entry, and was not tried.

Failed attempts: one such message at a time, with timeouts that allow for the queue, shortens the outage but does not end it.

Test: `OpenNetworkBugsTest.keepsLeasesBesideLargePayloadsOnSlowLinks`, which is expected to fail.
