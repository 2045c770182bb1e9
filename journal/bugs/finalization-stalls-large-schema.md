# The finalization from 0.3.0 stops all commits on a large schema

Status: open for schemas of thousands of wide tables

Found by the independent test of upgrades at e16199f4.

Symptom: with 750 tables of 41 columns, no commit was answered for 5 to 10 s.

Cause: the apply thread parsed, bound and stored all definitions in one entry.

Fix: each site and replica binds them in the background, and `ordo_finalize_upgrade` waits for that at its own site. The pause with that schema was then 1.2 s in one run.
Storing them is still one entry, whose writes cluster version 5 fixes. A finalization right after DDL or a restart finds them unbound at the other sites.

Cost: until the finalization, a fifth of a core after each DDL statement, for a few seconds of work.

Test: `EarlierDefinitionsTest.migrationReusesTheTreesThatWereBoundInAdvance`. `FinalizationSizeTest` is expected to fail.
