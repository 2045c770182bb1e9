# LOCK TABLE excluded no write

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: an UPDATE committed beside `ACCESS EXCLUSIVE`, and an INSERT beside `SHARE`.

Cause: the statement took only an advisory lock, in some modes.

Fix: the four modes that exclude writes in PostgreSQL also lock all rows of the table, and then its insertion key, which each insertion is checked against from cluster version 6.

Failed attempts: a partition that was added under the lock had none, so a write now also meets the insertion keys of its ancestors. A waiter whose predecessor had truncated the table got 40001, because a statement cannot restart while it is planned. A grant now moves the snapshot if the catalog has changed.

Cost: one more commit latency. These modes also exclude the stronger row locks, which PostgreSQL's `SHARE` permits. A migration that locks a table on one connection and writes it on
another now fails, where PostgreSQL would block it.

Test: `TableLockTest`.
