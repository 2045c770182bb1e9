# A reused `ordo init` directory loses a commit

Status: fixed

Found by the independent test of suspected faults at 13a8d40.

Symptom: A site that was deployed again from its initial directory founded a second history with a site that had never run.
The holder of the first exited.

Cause: A new cluster did not wait for absent voters, and nothing outside the data directory recorded a run.

Fix: `LastRunFile` records each run beside `ordo.conf`, and a data directory that lacks that run waits for all voters.
Without that evidence, a new cluster waits 10 s, or 60 s for its lowest site id. A holder that returns later quarantines its
rows. What remains: if the whole site directory is replaced and the holder stays away, the case equals a first start.
Requiring all founders would close it, but would stop a new cluster that has only a majority.

Failed attempts: none.

Cost: A new cluster that lacks a site starts 10 or 60 s later.

Test: `AbsentVoterScenarioTest.waitsForAbsentFounder`, `ForkScenarioTest.readmitsHolderOfEarlierFirstView`, and
`SiteFaultTest.reusedFoundingDirectoryWaitsForAllVoters`.
