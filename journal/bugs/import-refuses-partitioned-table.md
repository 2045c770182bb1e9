# An import refused a partitioned table

Status: fixed

Found by the independent test of the operator's tools at e16199f4.

Symptom: "a default or constraint that changes other rows, in an import is not supported".

Cause: it accepted only writes to the named table's own storage.

Fix: it loads and checks the leaves.

Cost: none.

Test: `PartitionImportTest`.
