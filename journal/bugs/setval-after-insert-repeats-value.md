# A constant setval after a draw repeated that value

Status: fixed

Found by the independent attack on the transaction fixes at 8804593.

Symptom: a row got id 1033 before `setval(s, 1000)`. No release had the bug.

Cause: [a failed claim](range-reservation-repeats-values.md) reserved through the target, so the restarted statement drew
above it.

Fix: a claim that must fail reserves nothing, and a target that only the restart has passed leaves the counter alone.

Cost: the sequence may continue above the target.

Test: `SequenceCounterTest.constantSetvalAfterAnOvertakenDrawSetsTheCounter`.
