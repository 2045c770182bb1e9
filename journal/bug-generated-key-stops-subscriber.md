# A generated key column stops a subscriber

Status: open; fixed for a subscription with an initial copy

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber with the same table definition refused the table: "missing replicated column".

Cause: generated columns of the primary key are sent, so that an update or a deletion names its row. PostgreSQL 15 refuses a relation that
names one of its generated columns, and a subscriber with a plain column needs the value. The protocol does not tell which kind it is.

Fix: the initial copy tells. The first kind abandons it before COPY, so `GeneratedKeyDetector` alternately shows and hides the column. After
the same results twice, the copy runs without it, and the subscription's slot records that its stream omits it too.

What remains: with `copy_data = false` or below cluster version 4, nothing is recorded. Nor is it if one role and host stream the table from
two slots, because a copy does not name its subscription. An update or deletion still needs a replica identity without that column at the
subscriber, as behind a PostgreSQL publisher.

Failed attempt: [omitting the column for all](bug-omitted-generated-key-stops-subscriber.md). Omitting it after a failure of the stream was
rejected: any conflict looks the same, and a plain, nullable column would silently get NULL.

Cost: three failed attempts of that table's copy, 15 s by default.

Test: `ChangeSenderTest.omitsAGeneratedKeyOnlyIfTheInitialCopyHasRefusedItTwice`, and `omitsAGeneratedKeyColumnThatOtherColumnsDetermine`,
which has no initial copy and is expected to fail.
