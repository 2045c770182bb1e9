# An interrupted restore stops the majority

Status: fixed

Found by the independent test of suspected faults at 13a8d40.

Symptom: One half-restored site made the two working sites quarantine their stores.

Cause: The restore copied into `data/store`, which held the source cluster's later view until it was refounded. One peer's
word then overruled a majority.

Fix: A founding store is built under another name and renamed. Sites in a working view drop the messages of a peer whose log
claims a later one. Once the majority has acked further entries, that claim is refuted, and the sequencer tells the peer to
quarantine its state.

Failed attempts: none.

Cost: none.

Test: `ForkScenarioTest.ignoresSiteWhoseStableLogIsOfLaterView`, and `SiteFaultTest.interruptedInitializationLeavesNoStore`.
