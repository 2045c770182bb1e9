# A range reservation conflicted with its own nextval

Status: fixed

Found by the independent attack on the transaction fixes at 8804593.

Symptom: a block that also read `last_value` always got 40001. No release had the bug.

Cause: that read was certified, and the block's own draw changed the counter.

Fix: after a claim, it is certified only if the transaction writes the counter.

Cost: none.

Test: `SequenceCounterTest.blockCommitsAfterARangeAReadOfTheCounterAndADraw`.
