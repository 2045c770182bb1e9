# A restore refused an overload that followed its caller

Status: fixed

Found by a search for more cases of [a body that is dumped before its routine](restored-body-calls-built-in-function.md), at 98b4f529.

Symptom: A `RETURN` body called `f(5)`, and the dump had `f(bigint)` and `f(integer)` after it. CREATE FUNCTION of the second failed with 0A000.
If the restore went on, that routine was missing, and the body called another overload.

Cause: The first overload gave the call a meaning, and `StoredDefinitionGuard` kept the second from changing it.

Fix: In a restore, the owner's new overload may take a call whose present routine is newer than the body, or has the body's own name.

Failed attempts: [The first rule was too wide](later-routine-outdates-index.md).

Cost: Any session with an empty search path counts as a restore. There, a new overload can take a call that another overload of its name makes.

Test: `EarlierDumpTest`.
