# A forced recovery beside a live majority splits the cluster

Status: open; fixed wherever the survivor or the operator's machine reaches the majority

Found by the independent test of suspected faults at 13a8d40.

Symptom: `recover-majority --accept-data-loss` at a site that was only cut off gave two clusters, and both sold one seat.

Cause: the command exists to continue without a majority. It also checked only its own site's links, and only at one instant.

Fix: the command watches for 2 s, and refuses if any peer reports a working majority. That covers one-way links, a view change and a site that has just started.
`LostSiteCheck` also asks each missing site on its client port, from the operator's machine, and refuses if one is active. That covers a full partition between the sites.
When a partition heals, the majority stops, keeps its data, and logs that it may hold lost commits.

Why the rest is impossible: take three runs in which no message passes between the majority and either the survivor or the operator. In the first the majority is destroyed, so the survivor
must commit after the command. In the second the survivor is destroyed, so the majority must keep committing. In the third both live and the command runs. The survivor
receives what it does in the first, and the majority what it does in the second, so both commit. Only an arbiter outside the cluster could tell them apart; the operator is that arbiter.

Failed attempts: none was built. Demanding that the lost sites' machines refuse connections would exclude the destroyed machines for which the command exists.

Cost: the command takes 2 s longer, and 5 s more if a missing machine does not answer.

Test: `ForcedRecoveryTest.refusesOnceWorkingMajorityIsHeard` and `LostMajorityTest`. `UndetectableFaultTest.keepsOneOrderAfterForcedRecoveryBesideLiveMajority` is expected to fail.
