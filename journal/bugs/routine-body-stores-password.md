# A password in a routine's body was stored in plaintext

Status: fixed

Found by the independent review of the records at e16199f4.

Symptom: after `CREATE FUNCTION ... $$ CREATE ROLE clerk PASSWORD '...' $$`, the password was in the log, the catalog, backups and the change stream,
and every role could read it.

Cause: a body is stored as its text.

Fix: the password of each role statement in a new body is replaced by its verifier. A password that a routine takes as an argument for such a
statement never left the origin, because DDL is not replayed.

Failed attempts: none. Strings for EXECUTE are not changed, since `PASSWORD '%s'` is a template and no password.

Cost: such a body differs from the text that was sent, and shows the verifier.

Test: `StoredPasswordTest`.
