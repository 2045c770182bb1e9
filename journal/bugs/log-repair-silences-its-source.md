# A log repair on a slow link never makes progress

Status: fixed

Found by a simulation of the wait for absent voters.

Symptom: sites that lagged by 5 MB behind a peer with an uplink of 4.8 Mbit/s copied no entry in a minute, so their majority never resumed.

Cause: the responses delayed the source's heartbeats, so `LogRepair` gave it up as failed and discarded them. It then started again with an unlimited window.

Fix: a repair from a source that fell silent during an earlier one starts with the smallest window.

Failed attempts: none.

Cost: a few more round trips for such a repair. The first repair still fills the link once.

Test: `AbsentVoterScenarioTest.copiesLogWhoseResponsesSilenceItsOnlySource`.
