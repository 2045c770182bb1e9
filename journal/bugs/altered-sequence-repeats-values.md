# nextval repeated values after ALTER SEQUENCE

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** An identity column gave 23505 after its type was changed in the same transaction.

**Cause.** ALTER SEQUENCE copied the snapshot's counter, which later reservations had passed.

**Fix.** From cluster version 4 it leaves the counter alone unless the start or the increment changes, and `nextval` draws from
reserved blocks. A transaction that does continue an outdated counter gets 40001. A counter that is past a new limit counts as
exhausted.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ChangedSequenceTest`.
