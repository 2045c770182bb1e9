# A trigger that derives an escrow column aborted checkouts

Status: fixed

Found by the independent attack on the fixes of transactions at dbf2e56a. No release had the bug.

Symptom: With `NEW.available := NEW.capacity - NEW.sold`, concurrent checkouts got 40001.

Cause: [An earlier fix](trigger-loses-escrow-sales.md) certified every value that a BEFORE trigger assigns.

Fix: It is replayed if the transaction's first write changes only other escrow columns, whose differences are applied first.

Failed attempts: a wider rule [lost sales](trigger-with-second-counter-loses-sales.md).

Cost: After an earlier write, such a checkout still gets 40001 beside another sale, unlike in 0.2.0.

Test: `EscrowReturnedRowsTest.triggerDerivesOneCounterFromAnother`.
