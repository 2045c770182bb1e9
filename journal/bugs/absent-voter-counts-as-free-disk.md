# Beside a dead voter, updates filled a needed disk and stopped the order

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: with one site of three down and one below its reserve, the third accepted updates until the second's log failed. Reads, backups and DROP then
failed everywhere.

Cause: `DiskSpaceMonitor` counted every voter that had reported no shortage as one with space.

Fix: if a disk is low, updates need a majority of voters that are active and have space.

Failed attempts: none.

Cost: while one disk is low, a restart of another of three voters refuses growth with 53100.

Test: `DiskSpaceMonitorTest.shortageOfPeerCountsWhileAnotherVoterIsAbsent`.
