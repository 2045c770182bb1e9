# A call that wrote nothing in its replay committed the request id

Status: fixed

Found by the independent test of the core at 71e3321. 13a8d40 has it too.

Symptom: two sites sold one seat through a function. The loser got 'sold out', but its id resolved as `committed`, and its retry got OD001.

Cause: the first execution decided whether the transaction used the id.

Fix: from cluster version 4, a replay aborts if it loses all writes and runs no statement that uses the id. The origin then repeats an
autocommit statement, which leaves the id in place.

Failed attempts: none.

Cost: a transaction block with a request id gets 40001 in that case.

Test: `RequestIdOwnerTest.replayUsesTheIdOnlyIfASerialExecutionWould`.
