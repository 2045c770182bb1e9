# A password in a routine's body was stored in plaintext

Status: fixed

Found by the independent review of the records at e16199f4.

Symptom: after `CREATE FUNCTION ... $$ CREATE ROLE clerk PASSWORD '...' $$`, the password was in the log, the catalog, backups and the change stream,
and every role could read it.

Cause: a body is stored as its text.

Fix: the password of each role statement in a new body is replaced by its verifier. A password that a routine takes as an argument for such a
statement never left the origin, because DDL is not replayed.

The same holds for a nested body, and for the strings that an EXECUTE concatenates or passes to `format` as its template.

Failed attempts: at first an edited string lost its dollar quotes, so that a `%L` inside it ended it, as the independent test of the fixes found. `PASSWORD '%s'` in a template, and the argument of a function such as `replace`, stay as they are, since they can be placeholders. So does
[any other constant](constant-for-a-password-is-stored.md).

Cost: such a body differs from the text that was sent, and shows the verifier.

Test: `StoredPasswordTest`.
