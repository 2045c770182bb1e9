# The catalog had no limit

Status: fixed

Found by: the independent test of access and resources at 13a8d40.

Symptom: an ordinary role's functions filled the heap of every site, also after a restart.

Cause: nothing counted the catalog, or its 16 cached versions.

Fix: `CatalogSizes` estimates each object's heap, with its parsed expressions. A commit that grows the catalog beyond a sixth of the
smallest heap gets 54000; all DDL conflicts, so the origin's check is exact. An open transaction stops at a quarter of its own site's heap,
and the cache weighs versions by their unshared objects.

Cost: a larger catalog still opens, but can only shrink.

Test: `HeapLimitTest.limitsOnlyTheGrowthOfTheCatalog` and `countsParsedExpressionsTowardTheCatalog`.
