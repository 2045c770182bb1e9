# A readmitted site blocks a bare majority

Status: fixed

Found by the independent test of the fixes to the core at bf1c2c9.

Symptom: A wiped site that already voted waited for all voters after an outage.

Cause: `LastRunFile` kept its evidence until the site had applied its own `Rejoin` entry.

Fix: It discards the evidence when the site is admitted, or starts as suspect.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.suspectDiskSupersedesRecordOfLastRun`.
