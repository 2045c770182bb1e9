# After a function had reset the role, another tenant got OD001 with the result

Status: fixed

Found by the independent test of the fixes of access control and schema changes.

Symptom: `sell_as(tenant)` set the role, inserted a row and reset the role. Another tenant of the same login with the same request id got OD001 and the first one's result.

Cause: a result belonged to the role at the end of its statement, and a result of the login gave the id to the login.

Fix: the id belongs to the role that has made all writes, in any number of periods, whatever the result is. A statement that ends as the login has the result of the role that last used a relation. If that is not the id's role, no result is stored.

Failed attempts: none.

Cost: a retry gets OD001 without a result if the login or a third role has read a table for it after the writes.

Test: `RequestOutcomeTest.functionMayResetTheRole`.
