# A sale that calls `set_config` aborted beside DDL on its table

Status: fixed

Found by the independent test of clients at da82c549. Release 0.4.0 has it.

Symptom: after the guide's `SELECT set_config('ordo.request_id', $1, true)`, an open sale got 40001 at `CREATE INDEX`, `ADD COLUMN` or `GRANT`. With `SET LOCAL` it committed.

Cause: that step prevents a replay, but only steps outside the replayable subset started a re-execution.

Fix: a step that calls a site function starts one too, if an object that the transaction uses has changed.

Failed attempt: starting one after any DDL [exposed more transactions to its faults](discarded-reexecution-leaves-traces.md).

Cost: such a transaction runs its other statements once more at COMMIT.

Test: `ReexecutionTest.saleAfterSetConfigSurvivesANewIndex`.
