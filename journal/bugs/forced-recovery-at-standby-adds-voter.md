# A forced recovery at a standby left two voters in its region

Status: fixed

Found by reading the code of standbys after the independent test of the order at e16199f4.

Symptom: `recover-majority` at a standby whose voter had survived left both as voters, and the region without a standby. The loss of that region then took two votes.

Cause: the recovering site becomes a voter, and each other survivor that is no standby is promoted again.

Fix: the region's surviving voter becomes the standby, as after a takeover. The configuration is an entry of the order, so all releases decide alike.

Failed attempts: none.

Cost: none.

Test: `StandbySimulationTest.forcedRecoveryAtStandbyTakesTheVoteOfItsRegion`.
