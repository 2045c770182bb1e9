# Escrow checkouts aborted each other beside an array of bytes

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: on a table with an unchanged `bytea[]`, `inet[]` or `bit[]` column, all holders of a row but the last got 40001.

Cause: lists of byte arrays were compared by the identity of their elements, so the column counted as changed.

Fix: from cluster version 6, values that seem to differ are compared by their encodings.

Failed attempts: none.

Cost: none.

Test: `RowLocksAcrossSitesTest.escrowHoldersShareARowWithAnUnchangedArray`.
