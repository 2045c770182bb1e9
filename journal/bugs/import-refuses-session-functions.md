# ordo import refused schemas that name session functions

Status: fixed

Found by: the independent test of operations at 13a8d40.

Symptom: "the function current_setting is not supported", for a default or a view that a cluster accepts.

Cause: the import's SQL engine had no site functions.

Fix: it has a site's signatures. Calling one for an imported row still gets 0A000.

Cost: none known.

Test: `BulkImportTest.readsTheRowsOfASchemaThatNamesSiteFunctions`.
