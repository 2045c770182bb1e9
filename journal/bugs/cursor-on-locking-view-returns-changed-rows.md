# A cursor on a locking view returned rows that its transaction had deleted

Status: fixed

Found by a review of [the fix for locking subqueries](locking-cursor-limit-counts-changed-rows.md). 13a8d40 has it too.

Symptom: PostgreSQL skips such rows if FOR UPDATE is in a view, in a nested subquery or under a UNION, and does not count them toward
an inner LIMIT or OFFSET. Ordo returned or counted them.

Cause: `LockingSources` looked one level deep, and only at the statement's text.

Fix: It follows every query that runs once, through views too, and passes an outer locking clause down. The plan tells the session that
a view has such a clause.

Failed attempts: none.

Cost: A transaction that declares such a cursor is not replayed. A locking subquery in a join or a condition needed
[another fix](joined-locking-subquery-returns-changed-rows.md).

Test: `LockingCursorTest.everyLockedQueryThatRunsOnceSkipsRows`.
