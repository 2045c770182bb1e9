# A trigger that derives an escrow column aborted checkouts

Status: fixed

Found by the independent attack on the fixes of transactions at dbf2e56a. No release had the bug.

Symptom: With `NEW.available := NEW.capacity - NEW.sold`, concurrent checkouts got 40001.

Cause: [An earlier fix](bug-trigger-loses-escrow-sales.md) certified every value that a BEFORE trigger assigns.

Fix: It is replayed if the statement changes only other escrow columns, whose differences are applied first.

Failed attempts: none.

Cost: none.

Test: `EscrowReturnedRowsTest.triggerDerivesOneCounterFromAnother`.
