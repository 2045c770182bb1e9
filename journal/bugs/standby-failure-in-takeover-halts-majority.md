# A standby that failed at its takeover halted the two remaining voters of three

Status: fixed

Found by the independent test of the order at e16199f4.

Symptom: the sequencer promoted a standby that had just fallen silent. The two working voters were then two of four, and refused all updates.

Cause: a promotion takes effect when it is appended, and a majority of the four needed the standby until the voter was demoted.

Fix: while both sites of a takeover vote, sites that are a majority of the voters before it and after it are a quorum too, as in joint consensus. The
sequencer accepts no other change meanwhile. It also promotes only a standby that has acknowledged the intent.

Failed attempts: that acknowledgement alone only narrows the window to two commit latencies. Demoting first [failed
earlier](../decisions/regional-standbys.md).

Cost: the new quorum needs cluster version 6, because a sequencer of 0.4.0 accepts the removal of a third voter during a takeover. Until then the
narrow window stays.

Test: `StandbySimulationTest.otherVotersCommitWheneverStandbyFailsInTakeover` and `otherVotersElectSequencerWhileBothSitesOfTakeoverVote`.
