# Reads miss own commits after a machine's suspension

Status: fixed

Found by the independent test of clients' histories at 13a8d40.

Symptom: For 1.7 s after a suspension, unmarked reads at that site lacked the client's commits.

Cause: `PeerLease` dated a lease by the peer's uptime, which omits a suspension.

Fix: It uses the larger of the uptime interval and the wall clock interval.

Failed attempts: none.

Cost: none.

Test: `VisibilityWaitTest.coversLeaseThatWasSentAfterSuspension`.
