# A prepared statement returned values under the wrong names

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: after a migration that moved a column, pgjdbc and asyncpg labelled the values of `SELECT *` with the old names.

Cause: a new plan was compared with the old one only by the OIDs of its column types.

Fix: `PreparedSql.checkColumns` also compares names and type modifiers, with the description that the client got.

Cost: as in PostgreSQL, a prepared statement now also fails with 0A000 after a result column is renamed or widened.

Test: `StatementDescriptionTest.preparedQueryIsRefusedAfterItsColumnsHaveMoved`.
