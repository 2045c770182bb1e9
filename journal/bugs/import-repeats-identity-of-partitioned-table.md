# After an import, a partitioned table's identity repeated ids

Status: fixed

Found by the independent test of the operator's tools at e16199f4.

Symptom: the next INSERT got the id 1.

Cause: only the defaults of the imported partition counted, and an identity belongs to the parent.

Fix: the defaults of its ancestors and of its partitions count too.

Cost: none.

Test: `PartitionImportTest.identityContinuesAfterTheImportedValues`.
