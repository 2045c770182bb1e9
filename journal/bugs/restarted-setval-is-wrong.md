# A constant setval after an insertion is ignored, or repeats a value

Status: fixed

Found by the independent test of the follow-up fixes at 332acbb. It is a regression from the fix of range reservations.

Symptom: A DO block ran INSERT, `setval(s, 1000)`, INSERT and `setval(s, 500)`, and the next value was 1002.

Cause: `RangeReservations` took every setval after a draw of the same statement for a range, and restarted the statement with other values.

Fix: The binder decides. Only a setval whose value is computed from a call of nextval reserves a range.

Failed attempts: recognizing a constant by its value after the restart, which ignored every setval that went back.

Cost: A reservation through a variable is not atomic, [like one in two statements](two-statement-reservation-repeats-values.md).

Test: `SequenceCounterTest.constantSetvalAfterAnOvertakenDrawSetsTheCounter`.
