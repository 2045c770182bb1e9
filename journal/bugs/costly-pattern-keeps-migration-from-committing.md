# A computed pattern keeps a migration from committing

Status: open

Found by the analysis of [the fix for the cache of patterns](build-commit-depends-on-regex-cache.md).

Symptom: a CHECK or index with `note ~* pattern`, where the pattern is a column with seven classes and a letter that is not ASCII, gets 40001 at COMMIT if 1,100 rows are updated after its last seal. A constant pattern commits.

Cause: each use of such a pattern is charged as a compilation, because the sites' caches differ. That raises the allowance of every row, and the commit is charged the allowances of its late rows without evaluating them.

No attempt was built. A lower charge would let distinct patterns stall the apply threads at the commit.

Workaround: run the migration while the table has few writes.

Test: `RegexChargeTest.checkWithAComputedPatternCommitsBesideManyWrites` is expected to fail.
