# A routine took its advisory lock before an earlier row lock

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: with `wait`, sessions that all locked a row and then an advisory lock got 40P01.

Cause: row locks were requested at the end of an attempt, and advisory locks at once.

Fix: a statement with `wait` reserves its rows before it waits for an advisory lock. From its third grant on, it does so only for rows that its site knows to be locked.

Failed attempts: none.

Cost: such a routine may run once more.

Test: `StatementLockTest.routineTakesItsRowLockBeforeItsAdvisoryLock`.
