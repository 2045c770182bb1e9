# Unused turns delayed a schema change for up to 7.6 s

Status: fixed

Found by the independent test of the fixes of access control and schema changes.

Symptom: nine sites ran the same `CREATE TABLE IF NOT EXISTS` at once, and the last answers took 5.6 to 7.6 s. Release 0.4.0 took up to 3.2 s.

Cause: each loser requested a turn, and only a write or the timeout ended it. Its retry wrote nothing, and [the timeout had risen to 1 s](contended-setval-answers-late.md).

Fix: a site whose queue is empty 25 ms after an attempt sends `ReleaseTurn`. The slowest answer in three rounds of that case took 0.84 s.

Failed attempts: none.

Cost: a new message, from cluster version 6. Until the finalization, a turn times out after 400 ms, with the delays of release 0.4.0.

Test: `SchemaChangeFairnessTest.unusedTurnsDelayNoLaterStatement`.
