# A forced recovery beside a live majority splits the cluster

Status: open

Found by the independent test of suspected faults at 13a8d40.

Symptom: `recover-majority --accept-data-loss` at a site that was only cut off gave two clusters, and both sold one seat.

Cause: The command exists to continue without a majority.

Fix: none is complete. A site receives the same messages, none, from a lost majority and from one behind a partition. The
majority could stop only if it needed every site, which would end all fault tolerance. When the partition heals, the majority
stops and keeps its data, and now logs that it may hold lost commits.

Failed attempts: none.

Cost: none.

Test: `UndetectableFaultTest.keepsOneOrderAfterForcedRecoveryBesideLiveMajority`, which is expected to fail.
