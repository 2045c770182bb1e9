# Each foreign key kept a copy of all namesakes, which exhausted the heap

Status: fixed

Found by the independent test of the last fixes at 9b2b03a5. It was a regression of 06c3d64d, and no release has it.

Symptom: with 400 schemas of 21 equally named tables, deletions that cascade ended a site with `OutOfMemoryError`.

Cause: the guard of each referential action grouped all objects of the catalog by name, and kept the result.

Fix: the groups are computed once for each catalog.

Failed attempts: none.

Cost: the groups of up to four catalogs stay in memory.

Test: `CodeAuthorsTest.foreignKeysShareTheNamesakesOfTheirCatalog`.
