# A constant that a routine turns into a password is stored

Status: open

Found by the independent review of the records at e16199f4.

Symptom: a constant in a body, such as that of `CALL add_user('clerk', '...')`, becomes a password at run time, and stays in the catalog and in backups.

Cause: nothing marks it as a password, and the routine may use its value elsewhere.

Fix: only where the body shows that the constant has no other use: [an operand of the command, or a variable that is declared with it](split-password-is-stored.md).
None is known for an assignment, another routine or a table in between. Pass the password as an argument of the outermost call.

Failed attempts: none was built. Replacing such a constant by a verifier could change a routine's other results, and a called routine can be replaced later.

Test: `StoredPasswordTest.passwordThatAnotherRoutineSetsIsNotStored`, which is expected to fail.
