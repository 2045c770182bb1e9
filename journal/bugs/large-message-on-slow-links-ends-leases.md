# One large message on slow links ends leases

Status: open

Found by the simulation of [chunks on slow links](chunks-on-slow-links-end-leases.md).

Symptom: statements get 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: a row, and a transaction of up to 512 KB, is one message. If it occupies the links for more than about half a second, heartbeats and leases wait behind it.

Fix: none yet. Splitting such a message into stored parts should work, but needs a new kind of entry, and was not tried.

Failed attempts: one such message at a time, with timeouts that allow for the queue, shortens the outage but does not end it.
So does a pause after each such message. With a pause of four times its latency, leases lapsed for 2.2 to 4.0 s of 10 s instead of 4.0 to 5.6 s, in three simulations, and fewer updates committed.
No rule of admission suffices: the first such messages leave before any site knows the capacity, and a renewal then waits behind one at its origin, one at the sequencer and one at a voter.

Test: `OpenNetworkBugsTest.keepsLeasesBesideLargePayloadsOnSlowLinks`, which is expected to fail.
