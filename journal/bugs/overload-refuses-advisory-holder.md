# An overloaded site refused the holder of an advisory lock

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: 12 of 12 holders got 53000 after their side effect.

Cause: only row locks exempted a transaction from admission.

Fix: a session's first advisory lock passes admission, as a first row lock does. A holder's later writes, locks and commits are accepted.

Failed attempts: only checking the load at the first lock still refused commits. The request must also count as in flight, and be shed from the queue.

Cost: under overload, the first advisory lock can get 53000, also in a session that only reads.

Test: `RowLockOverloadTest.overloadRefusesNoHolderOfAnAdvisoryLock`.
