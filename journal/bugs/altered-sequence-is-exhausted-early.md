# Draws after ALTER SEQUENCE exhausted a small range

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** After `MAXVALUE 30` and two draws, the next got 2200H. Drawing past a raised limit got 40001.

**Cause.** The first fix reserved blocks that suited the old range, and then conflicted with its own reservation.

**Fix.** The transaction reserves blocks that suit both ranges, and continues an exhausted counter from the latest state.

**Failed attempts.** None.

**Cost.** Its first draw takes a commit latency.

**Test.** `ChangedSequenceTest`.
