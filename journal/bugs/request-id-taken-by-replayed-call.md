# A call that wrote nothing in its replay committed the request id

Status: fixed

Found by the independent test of the core at 71e3321. 13a8d40 has it too.

Symptom: two sites sold one seat through a function. The loser got 'sold out', but its id resolved as `committed`, and its retry got OD001.

Cause: the first execution decided whether the transaction used the id.

Fix: from cluster version 4, a replay that loses all writes, and runs no statement that uses the id, commits without recording it. The
session keeps the id. The origin marks the steps that ran DML, for those that replay does not execute again.

Failed attempts: aborting that replay gave 40001 to pipelines that had got their answer before. Without the marks, a DELETE of
no row before the call left the id unused, which the independent test of the fixes at 93666bfc found.

Cost: a new flag in a step's first byte, from cluster version 4.

Test: `RequestIdUseTest.replayUsesTheIdOnlyIfASerialExecutionWould`.
