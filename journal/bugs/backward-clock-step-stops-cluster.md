# A backward clock step stops the cluster

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: Sites with intact disks became suspect.

Cause: The elapsed time fell, so an echoed heartbeat looked like one from before a restored memory snapshot.

Fix: `LocalSite` counts a backward step as 0.

Failed attempts: none.

Cost: none.

Test: `TimingScenarioTest.commitsAfterBackwardClockSteps`.
