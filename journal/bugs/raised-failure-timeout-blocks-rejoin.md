# A raised failure timeout blocks the rejoin

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: The first site that restarted with a longer timeout never became active.

Cause: Its heartbeats were further apart than its peers' link timeout.

Fix: Heartbeats announce the timeout, and each site sends them at the rate of the shortest. A peer of 0.2.0 counts as having
the default.

Failed attempts: none.

Cost: none.

Test: `TimingScenarioTest.changesFailureTimeoutByRollingRestart`.
