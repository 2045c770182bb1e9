# A fast clock stops a stamper

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: Under timestamp order, a site whose clock had gained 2 s refused all work for minutes.

Cause: Its estimate of the sequencer's clock could fall by only 1 ms each second.

Fix: `LaneClock` caps the estimate by the best sample of each failure timeout.

Failed attempts: none.

Cost: none.

Test: `TimingScenarioTest.stampsOnTimeAfterClockHasGained`.
