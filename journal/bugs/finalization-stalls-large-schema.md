# The finalization from 0.3.0 stops all commits on a large schema

Status: open

Found by the independent test of upgrades at e16199f4.

Symptom: with 750 tables of 41 columns, no commit was answered for 5 to 10 s.

Cause: the apply thread parses, binds and stores all definitions in one entry. After a read of `ordo_outdated_definitions` had bound them, a similar schema took 1.5 s.

Not yet tried: binding them in the background from the site's start. The entry's writes are fixed by cluster version 5.

Test: `FinalizationSizeTest` is expected to fail.
