# A generated key column stops a subscriber

Status: open

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber with the same table definition refuses the first insertion.

Cause: generated columns of the primary key are sent, so that an update or a deletion names its row. PostgreSQL 15 refuses a value for a
generated column, and also an update without its whole key, so no stream can serve that definition.

Fix: none. The subscriber declares a plain column.

Rejected: omitting the column if the rest of the key determines it. That subscriber then stopped at its first UPDATE instead, and those with
a plain column stopped too.

Test: `ChangeSenderTest.sendsAGeneratedColumnOfThePrimaryKey`, and `omitsAGeneratedKeyColumnThatOtherColumnsDetermine`, which is expected to
fail.
