# Confirmed transactions are sent again after a failure

Status: open; fixed for each confirmation that has left its site

Found by: the fault runs at full size.

Symptom: a consumer that resumes at the slot's position gets the transactions again that it confirmed just before its site failed.

Cause: a confirmation is durable only once it is ordered, and the protocol does not acknowledge it. A site that dies before reading it
cannot be told from a consumer that never sent it, so skipping those transactions would lose data. PostgreSQL has the same window.

Fix: none is complete. A confirmation is now submitted at once, instead of with the next renewal up to 1 s later. Grouping them for 20 ms
still repeated 2 of 20 transactions. A consumer that
passes its own position gets each transaction once.

Cost: one small message for each confirmation, up to 1,000 a second for each slot.

Test: `SlotFailoverTest.confirmationSurvivesAFailureOfItsSiteAfterFiveMilliseconds`, and `confirmationThatNeverLeftItsSiteIsLost`, which shows the limit.
