# A view of 0.1.0 failed after the upgrade

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: `SELECT * FROM f()` got 42703 if `f` has one OUT parameter.

Cause: 0.1.0 stored the star as `f.f`, and the column now has the parameter's name.

Fix: in a view's query, `f.f` still denotes that column.

Cost: CREATE VIEW accepts that name too, so that a dump restores.

Test: `EarlierDefinitionsTest`.
