# A CALL that wrote nothing committed the request id

Status: fixed

Found by the independent test of clients at 13a8d40.

**Symptom.** After `CALL set_tenant(...)`, a sale that failed resolved as `committed`, and its retry got OD001.

**Cause.** The command tag decided whether a statement used the id.

**Fix.** The executor reports each INSERT, UPDATE and DELETE. Other statements, except TRUNCATE and COPY FROM, use the id only if
they write.

**Failed attempts.** None.

**Cost.** DDL that changes nothing leaves the id to the next transaction.

**Test.** `RequestIdUseTest`.
