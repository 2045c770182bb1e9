# DROP COLUMN ... CASCADE beside a type change dropped unrelated objects

Status: fixed

Found by the independent test of the fixes at ce775fc4. No release had the bug.

Symptom: a RETURN body that read only the retyped column was dropped, with the generated columns that call it.

Cause: any CASCADE in the statement turned a refusal into a drop.

Fix: only a body that uses the dropped column is dropped. If other objects depend on that routine, the statement gets 2BP01.

Cost: some statements that dropped too much are now refused. Drop the dependent objects first.

Test: `StoredNamesTest.cascadeFromAnUnrelatedColumnDropsNoRoutine`.
