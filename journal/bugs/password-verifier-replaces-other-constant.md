# A password verifier replaced a constant of another command

Status: fixed

Found by the independent test of the fixes of access control and schema changes.

Symptom: a procedure ran `EXECUTE format('CREATE USER %I PASSWORD %L', signup.name, signup.secret)`, and then inserted a constant with another `EXECUTE`. It inserted the verifier of that constant. No release has this bug.

Cause: [the placeholders of a command](split-password-is-stored.md) had the same names as those of each other command at its depth. A password that was a field, a call or a cast stayed marked for the next one.

Fix: the name of a placeholder has the index of its command in the routine.

Failed attempts: none.

Cost: none.

Test: `StoredPasswordTest.computedPasswordChangesNoLaterCommand`.
