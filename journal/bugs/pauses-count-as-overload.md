# Pauses at three quarters of the capacity count as overload

Status: fixed

Found by the audit of the records at 13a8d40.

Symptom: with 150 pauses instead of the 40 of the test, 7 of 8 seeds got 53000, from the 12th pause on.

Cause: consecutive pauses keep the response time level, which looked like a standing queue. Separate queues also added up to the 8 s of saturation.

Fix: `ApplyCapacity` measures the apply rate while there is a queue. If the site's share of it exceeds its load, the queue counts as draining, up to a delay of 1.5 s. Time without a queue is subtracted from the saturation.

Failed attempts: the mean rate includes intervals with part of a pause, and a quarter of the seeds still failed. With the median, 12 of 12 seeds pass 110 pauses.

Cost: none known.

Test: `ContentionTest.refusesNothingOnNoisyMachinesAtThreeQuartersOfCapacity`, now with 100 pauses. `CongestionScenarioTest` passes 80 seeds, without a view change under a cap.
