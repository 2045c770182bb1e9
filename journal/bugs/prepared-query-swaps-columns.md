# `RETURNING *` returned values under the wrong names

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: as for [a prepared query](prepared-statement-swaps-columns.md), and also when the statement was replayed after the
migration.

Cause: replay too compared only the OIDs of the column types.

Fix: a `StatementDefinition` ends with a digest of the column names, which earlier releases ignore. From cluster version 4, replay
aborts if it differs. Below that version the origin compares the replayed result's names, and answers 40003.

Cost: 10 bytes in each definition of a statement that has a result.

Test: `StatementDescriptionTest.preparedUpdateIsNotReplayedWithMovedColumns`.
