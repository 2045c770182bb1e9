# A trigger made a checkout erase other sales

Status: fixed

Found by the independent test of clients at 36ccae7. 13a8d40 has the case of the BEFORE trigger.

Symptom: A checkout read 5 and stored 6 beside 10 acknowledged sales.

Cause: An AFTER trigger undid the change of `UPDATE ... RETURNING`, so the returned row matched neither the row before nor after the
statement, and counted as unread. And `EscrowAssignments` saw only the SET list, not what a BEFORE trigger assigned.

Fix: `ReturnedRows` compares every written version, and certifies all rows if a returned one matches none. A statement whose BEFORE
trigger changes a read escrow column is not replayed, and from cluster version 4 a replay in which it does aborts.

Failed attempts: none.

Cost: Such a trigger gets 40001 beside another sale, even if its change is relative. Until the upgrade is finalized, so does every
BEFORE UPDATE trigger after a read of an escrow column of its table.

Test: `EscrowReturnedRowsTest.valueOfABeforeTriggerIsCertified` and `triggerOnAnotherColumnKeepsTheDifference`.
