# A password in a routine's body was stored in plaintext

Status: fixed

Found by the independent review of the records at e16199f4.

Symptom: after `CREATE FUNCTION ... $$ CREATE ROLE clerk PASSWORD '...' $$`, the password was in the log, the catalog, backups and the change stream,
and every role could read it.

Cause: a body is stored as its text.

Fix: the password of each role statement in a new body is replaced by its verifier. A password that a routine takes as an argument for such a
statement never left the origin, because DDL is not replayed.

The same holds for a nested body, and for the strings that an EXECUTE concatenates or passes to `format` as its template.

Failed attempts: at first an edited string lost its dollar quotes, so that a `%L` inside it ended it, as the independent test of the fixes found. The argument of a function such as `replace` stays as it is, since it can have a placeholder. So do
[some other constants](constant-for-a-password-is-stored.md). At first each string [was examined alone](split-password-is-stored.md).

Cost: such a body differs from the text that was sent, and shows the verifier.

Test: `StoredPasswordTest`.
