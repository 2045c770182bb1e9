# A generated key column stops a subscriber

Status: open

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber with the same table definition refuses the table: "missing replicated column".

Cause: generated columns of the primary key are sent, so that an update or a deletion names its row. PostgreSQL 15 refuses a relation that
names a generated column. Without that column it accepts insertions, but refuses each update and deletion, also under `REPLICA IDENTITY
FULL`. It stops in the same way behind a PostgreSQL publisher, so no stream can serve that definition.

Fix: none is possible. The subscriber declares a plain column, which [its initial copy](initial-copy-omits-generated-key.md) fills too.

Failed attempt: [omitting the column](omitted-generated-key-stops-subscriber.md). Omitting it only after a subscriber has failed was
rejected: the protocol does not tell why one disconnects, and one with a plain, nullable column would silently store NULL.

Second failed attempt: the initial copy alternately showed and hid the column, and the subscription's slot recorded a refusal that
repeated. Both kinds of subscriber then worked, also under load and after a failover. It was reverted, because a copy names neither its
subscription nor why it ends: an independent test made it mark another subscriber's slot, which then silently stored NULL.

Test: `ChangeSenderTest.sendsAGeneratedColumnOfThePrimaryKey`.
