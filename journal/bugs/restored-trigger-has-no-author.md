# A trigger from a dump or an earlier release has no author

Status: open

Found by reading [the fix of referential actions](partition-runs-code-as-another-owner.md).

Symptom: a holder of TRIGGER had created a BEFORE trigger, and a cascade ran it as the table's owner. Its condition could then call an administrator's built-in functions.
It can still pass its own arguments to a function of the owner, as in PostgreSQL 15.

Cause: neither a dump nor cluster version 5 records who created a trigger.

Fix: only of the first part. If such a condition calls a built-in function whose effect depends on privileges, each current holder of TRIGGER counts as its author.

Failed attempts: counting each holder of TRIGGER as the author of a trigger with arguments was built. It passed the test below, but the owner's own `audit('log')` on a table with `GRANT ALL` then ran as the grantee, and was undone.

No rule can serve both. Whether the owner or the holder has created such a trigger, the catalog of version 5 and the dump are the same, and the two cases need different roles.
`ownersTriggerWithAnArgumentKeepsTheOwner` and the failing test run the same statements but for the argument's text. A holder that creates the trigger again becomes its recorded author.

Cost: on a table with other holders of TRIGGER, the owner's own trigger with such a condition runs as one of them, or as the caller.

Test: `CodeAuthorsTest.conditionOfAnUnknownAuthorGetsNoPrivilegeOfTheOwner`; `argumentOfAnUnknownAuthorGetsNoPrivilegeOfTheOwner` is expected to fail.
