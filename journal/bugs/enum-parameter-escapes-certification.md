# An enum parameter was committed under another label

Status: fixed

Found by the independent test of the fixes at 832a6d78. 13a8d40 has it too.

Symptom: a block inserted the parameter 'x', and another site swapped the labels 'x' and 'y'. The block committed after the swap, and stored 'y'.

Cause: Bind turns a label into its sort key. Replay, re-execution, the retry of an autocommit statement and a later Execute all used that key
with a newer catalog.

Fix: Bind records a digest of the labels, which each execution at the origin checks. From cluster version 4 the digest is a captured value,
and replay checks it too.

Failed attempts: the fix of `bug-catalog-use-escapes-certification.md` covered only results.

Cost: such a transaction gets 40001. A statement with an enum parameter takes about 11 bytes more in the log. Until the upgrade is finalized,
replay keeps the old outcome.

Test: `EnumParameterTest`.
