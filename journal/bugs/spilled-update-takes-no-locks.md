# With `wait`, a spilled UPDATE did not lock its rows

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: another session locked and changed a row that an open UPDATE of 60 MB had written, and the large transaction got 40001.

Cause: the list of a statement's writes omitted the spilled ones.

Fix: the locks are derived from `visitWrites`, which includes them.

Failed attempts: none.

Cost: such a statement reads its spilled writes once more in each attempt.

Test: `SpilledTransactionTest.waitingUpdateLocksItsSpilledRows`.
