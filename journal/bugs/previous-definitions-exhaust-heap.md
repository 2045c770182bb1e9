# The previous definitions of a transaction exhausted a sender's heap

Status: fixed

Found by the independent test of the change stream at 06bce0c5. cc32a1bc introduced this cause.

Symptom: a transaction wrote 350 tables that share an enum of 2,000 labels, and reused a label. A site with six consumers died of `OutOfMemoryError`.

Cause: each `PreviousDefinition` record had a copy of its definition, and each sender kept all of them until the transaction's end, without a reservation.

Fix: the record has only the table's oid. The stored definition stays valid for that transaction, as that of a dropped table does, and the sender reads it when it needs it.

Failed attempts: none.

Cost: the record's format has changed within cluster version 4, which no release has.

The reproduction's reuse of a label is now [refused](truncated-swap-fills-wrong-table.md), but a renamed label in the key still sends the previous definitions.

Test: none for the size. Since [recorded commits](../decisions/recorded-commits.md), only the commits of 0.3.0 produce such records; `StoredNetChangesTest` replays some.
