# An UPDATE of no row in WITH left the request id set

Status: fixed

Found by the independent test of clients at 13a8d40.

**Symptom.** The session's next, unrelated transaction used the id.

**Cause.** Its command tag is SELECT, and the tag decided whether a statement used the id.

**Fix.** The executor reports each INSERT, UPDATE and DELETE.

**Failed attempts.** None.

**Cost.** None.

**Test.** `RequestIdUseTest`.
