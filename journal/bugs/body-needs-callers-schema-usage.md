# A RETURN body needed its caller's USAGE on schemas

Status: fixed

Found by the independent test of the fixes at 621a4fa.

Symptom: 42501 for a table, a sequence or a SECURITY DEFINER function on which the caller has the privilege. For a sequence, 0.2.0 ran it.

Cause: each call resolves the names again. PostgreSQL resolves them once, for the creator.

Fix: in such a body, the USAGE of the routine's owner suffices. A role that marks its own body gains nothing.

Cost: until the upgrade is finalized, a call that relies on the owner's USAGE is not replayed.

Test: `StoredNamesTest.callerOfAStandardBodyNeedsPrivilegesButNoSchemaUsage`.
