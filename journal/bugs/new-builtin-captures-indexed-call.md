# A new built-in function captured a call in an indexed routine

Status: fixed

Found by the independent test of upgrades at e16199f4.

Symptom: a quoted body called the user's `daterange`, which 0.4.0 added to `pg_catalog`. After the finalization, the routine's index missed rows and accepted duplicates.

Cause: `FunctionRevisions` listed only corrected functions, and no new ones.

Fix: `ordo_outdated_definitions` lists each index whose quoted bodies can reach a routine with one of the names that 0.4.0 has added. The finalization of cluster version 6 marks it as
outdated, so it gives no wrong row until it is rebuilt. As after an upgrade of PostgreSQL, the built-in function hides the routine; the listing lets the operator add the schema first.

Failed attempts: marking the indexes of all routines with a built-in name also marked correct ones, such as those of a user's `unaccent`.

Cost: the keys of such an index depend on `search_path`, so an operator must start its rebuild. Until then, a unique one scans its table for each new key.

Test: `HiddenRoutineTest.finalizationOutdatesAnIndexWhoseRoutineANewFunctionHides` and `emptiedIndexTakesNoStorageIdThatASiteHasReserved`.
