# A removal that must be refused applies later

Status: fixed

Found by the independent test of suspected faults at 13a8d40.

Symptom: `site remove` answered 40003, and took effect when another site had finished its copy.

Cause: The command counted connected voters, the sequencer those that ack, and the proposal had no deadline.

Fix: The command counts active voters with a working disk, and withdraws its proposal at the timeout.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.refusesRemovalWhileRemainingSiteCannotAck`.
