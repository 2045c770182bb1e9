# On slightly slow links, clients queue and nothing is refused

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: with links at 85% of the need, requests wait for seconds in the clients' pools.

Cause: suspected: a pool bounds the delay that the site sees, so the overload detection reacts late or never. In the simulation, 48 connections wait up to 6.4 s, and 32 are never refused.

Fix: none yet.

Failed attempts: an open load in the simulation does not show it: at 3.2 to 3.8 Mbit/s, every answer came within 0.7 s.

Test: `OpenNetworkBugsTest.refusesTheExcessOfAConnectionPoolOnSlightlySlowLinks`, which is expected to fail.
