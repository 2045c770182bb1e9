# Chunks on links under 1 Mbit/s end leases

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements got 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: a chunk of 128 KB takes 1.5 s at 0.7 Mbit/s, and the site's lease follows it in the order.

Fix: chunks have 16 KB, and use half of [the limit in flight](sudden-link-cap.md). Their format is unchanged. The commit follows once they are applied; before, its timeout ran behind them, and a lone row of 3 MB could get 53000.

Failed attempts: with the whole limit, leases lapsed for up to 0.8 s.

Cost: a large transaction takes one more round trip, and about three more at an idle site. [One large message](large-message-on-slow-links-ends-leases.md) is still not split.

Test: `SlowLinkScenarioTest.keepsLeasesBesideALargeTransaction`.
