# A lock without a wait missed the previous holder's writes

Status: fixed

Found by the independent test of histories at 13a8d40.

**Symptom.** Select a job, try-lock it, check again: the finished job was still pending.

**Cause.** Only a transaction that had waited was re-executed or aborted if its snapshot could not move.

**Fix.** Each site notes when each lock was last released. If that is after the snapshot, which cannot move, later reads are
compared with the state at the grant. At a difference the statement is undone, the earlier ones are re-executed, and it restarts.

**Failed attempts.** Rejected: aborting whenever the snapshot cannot move would refuse every lock beside an open cursor or after a
read of a hot row.

**Cost.** 40001 if the transaction reads a changed row under such a lock, and an earlier result differs or a cursor is open.

**Test.** `LockVisibilityTest`.
