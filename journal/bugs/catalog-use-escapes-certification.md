# A block committed with an outdated enum label or row type

Status: fixed

Found by the independent test of the core at 71e3321. 13a8d40 has it too.

Symptom: a block received an enum value, or the result of `json_populate_record(NULL::orders, ...)`. A migration renamed the label or added
a column, and the block still committed what it had received. No serial order gave both results.

Cause: replay compared enum values by their sort keys. A statement that cannot be replayed depended only on the tables whose keys it had used.

Fix: from cluster version 4, the digest of a received result includes the labels of its enum values. A cast to a row type, and a PL/pgSQL
variable of one, add that relation's definition to the read set.

Failed attempts: none.

Cost: such a transaction gets 40001. So does one that received an enum value, is in flight during the upgrade's finalization, and needs a replay.

Test: `ConflictScopeTest.receivedResultDependsOnItsEnumLabelsAndRowTypes`.
