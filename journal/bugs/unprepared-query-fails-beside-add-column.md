# An unprepared query failed beside ADD COLUMN

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: `SELECT *` in the simple protocol got 0A000 "cached plan must not change result type".

Cause: the statement is planned and described before its transaction takes the snapshot.

Fix: a simple query, and the first portal of an unnamed statement, accept new columns while their RowDescription is held in the
output buffer, where it is then replaced. So do their retries at the origin, DECLARE and COPY TO.

Cost: none. A client that has already received the description still gets 0A000.

Test: `StatementDescriptionTest.unnamedStatementFollowsAMigrationBetweenParseAndExecute` and
`unnamedUpdateIsDescribedAgainAfterAMigrationOvertakesItsCommit`.
