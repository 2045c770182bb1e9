# regprocedure printed record for a row type, and a dump lost a view

Status: fixed

Found by: the independent test of operations at 71e3321. Release 0.2.0 has the bug.

Symptom: a view with `'get_id(trips)'::regprocedure` was missing after a dump and restore. The value printed as `get_id(record)`.

Cause: `ObjectNames` printed only the parameters' types. That text does not parse, so `DefinitionRewriter` left such a literal unqualified.

Fix: it prints the name of the table or view, and the literal is qualified and renamed like the others.

Failed attempts: none.

Cost: none known. Replays do not print such names.

Test: `StoredNamesTest.regprocedureLiteralKeepsItsRowTypeParameter`.
