# A constant that a routine turns into a password is stored

Status: open

Found by the independent review of the records at e16199f4.

Symptom: `EXECUTE format('CREATE USER clerk PASSWORD %L', secret)`, with a constant for `secret` in the body, leaves that constant in the catalog and in backups.

Cause: nothing marks it as a password, and the routine may use its value elsewhere.

Fix: none. Pass the password as an argument of the call.

Failed attempts: none was built. Replacing such a constant by a verifier could change a routine's other results.

Test: `StoredPasswordTest.passwordInAVariableIsNotStored`, which is expected to fail.
