# A password that an EXECUTE assembled from constants was stored

Status: fixed

Found by reading [the fix for bodies](routine-body-stores-password.md), and by the independent test of clients at da82c549.

Symptom: the catalog, the log and the change stream had the password of `EXECUTE 'CREATE USER clerk PASSWORD ''open' || '-sesame'''`. So they had after
`'CREATE USER "' || name || '" PASSWORD ...'`, and for a constant that `%L` or `quote_literal` inserted.

Cause: each string was tokenized alone, so a quote or a keyword in another string hid the password.

Fix: `DynamicCommand` joins the strings, with a placeholder for each computed value, and the whole command is examined. If a placeholder is the whole password, its
operand is replaced, provided that it is a string, or a `text` variable that is declared with one, and has no other use.

Failed attempts: at first the argument of a `%I` between quotes was replaced too, and `format` then put double quotes around the verifier.

Cost: in the stored body, the first of several adjacent strings has their whole text, and the others are empty. Existing bodies stay as they are.

Test: `StoredPasswordTest.onlyTheVerifierIsOrdered`, `passwordInAVariableIsNotStored`, `constantWithAnotherUseKeepsItsValue` and `identifierInAPasswordKeepsItsValue`.
