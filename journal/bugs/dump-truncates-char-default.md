# A dump cut a `char(n)` default to one character

Status: fixed

Found by the second independent test of operations at 13a8d40.

Symptom: after a restore, `char(3) DEFAULT 'EUR'` stored `E`.

Cause: `DefinitionFormatter` cast the literal to `character`, which means `character(1)`.

Fix: it casts to `bpchar`, also for arrays.

Failed attempts: none.

Cost: none.

Test: `DumpRoundTripTest`.
