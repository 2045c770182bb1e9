# ordo import ignored --date-order in the schema

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: `DEFAULT '03.04.2024'` meant 4 March, and the same text in the data 3 April.

Cause: only the data's context got the option.

Fix: the schema's context gets it too.

Cost: with that option, a schema's ambiguous dates are read differently than before.

Test: `BulkImportTest.readsTheDatesOfTheSchemaInTheGivenOrder`.
