# A call that wrote nothing in its replay committed the request id

Status: fixed

Found by the independent test of the core at 71e3321. 13a8d40 has it too.

Symptom: two sites sold one seat through a function. The loser got 'sold out', but its id resolved as `committed`, and its retry got OD001.

Cause: the first execution decided whether the transaction used the id.

Fix: from cluster version 4, a replay that loses all writes, and runs no statement that uses the id, commits without recording it. The
session keeps the id.

Failed attempts: aborting that replay gave 40001 to pipelines that had got their answer before.

Cost: such a transaction also leaves its id if another of its statements, which was not executed again, was DML of no row.

Test: `RequestIdOwnerTest.replayUsesTheIdOnlyIfASerialExecutionWould`.
