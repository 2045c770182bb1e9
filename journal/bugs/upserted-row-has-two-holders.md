# FOR UPDATE gave an inserted key to two sessions

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: two blocks ran `INSERT ... ON CONFLICT DO NOTHING` for one key, and then selected it `FOR UPDATE`. Both received the row, and the second got 40001 after its side effect.

Cause: a row that the transaction had inserted counted as locked.

Fix: `OwnRowLocks` reserves the new primary and unique keys of such a row. From cluster version 6, the commit of another insertion of a locked key fails, and with `wait` the insertion waits.
A routine whose key differs in each attempt reserves it without a further restart.

Failed attempts: none.

Cost: locking an own new row takes a commit latency, unless its table has no such key. [Exclusion constraints](deferrable-key-has-two-holders.md) are not reserved.

Test: `OwnRowLockTest`.
