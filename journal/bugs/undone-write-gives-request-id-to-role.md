# An undone write gave a request id to its role

Status: fixed

Found by the independent test of roles, in [the fix for a function that resets the role](function-resets-role-of-request.md). No release has it.

Symptom: a write under `SET ROLE` was rolled back, and the user then made as many writes. The id belonged to that role, so OD001 lacked the result. The request still committed at most once.

Cause: `RoleLookups` recognizes the only writer by the number of writes, and did not learn of rollbacks.

Fix: once an execution has undone all of its writes, the next role that writes is its first writer. If an exception handler has undone them, the id is the user's, but [no result is stored](shared-owner-shows-tenants-result.md).

Cost: none.

Test: `RequestOutcomeTest.undoneWriteDoesNotGiveTheIdToItsRole`.
