# Definitions of 0.2.0 were missing after a dump and restore

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: a view or table did not restore if it named a row type, a sequence or an overload of a built-in function.

Cause: [such names](dump-leaves-names-unqualified.md) were qualified only in new definitions.

Fix: `DumpedDefinitions` qualifies them in the catalog that pg_dump sees.

Cost: pg_dump parses each stored definition, and binds those with such names.

Test: `EarlierDefinitionsTest.dumpQualifiesTheNamesOfAnEarlierView`.
