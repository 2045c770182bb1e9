# One session's search path changed the column names of others

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: an unprepared query got its own table's values under the column names of another schema's table.

Cause: [the shared, mutable description](escrow-sale-lost-across-schemas.md).

Fix: the description is final, and each result carries the columns of its own plan.

Cost: none.

Test: `StatementDescriptionTest.searchPathOfOneSessionDoesNotChangeTheColumnsOfAnother`.
