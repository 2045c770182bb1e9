# Large payloads on links under 1 Mbit/s end leases

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements get 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: a payload cannot be split, and the site's lease follows it in the order.

Fix: none yet.

Failed attempts: none.

Test: `OpenNetworkBugsTest.keepsLeasesBesideLargePayloadsOnSlowLinks`, which is expected to fail.
