# A site three links from the sequencer counts as cut off

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: it refuses updates, although the network is connected.

Cause: `Peers` relays through at most one site.

Fix: none yet.

Failed attempts: none.

Test: `OpenNetworkBugsTest.commitsThreeLinksFromTheSequencer`, which is expected to fail.
