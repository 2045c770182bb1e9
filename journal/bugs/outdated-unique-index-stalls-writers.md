# An outdated unique index stalls the writers of a large table

Status: open

Found by the independent test of upgrades.

**Symptom.** After a finalization, insertions stalled for 31 to 42 s in a table of 5 million rows with a unique index on a regular expression.

**Cause.** An index of release 0.3.0 or earlier does not record which release computed its entries. So the migration empties each one that may use a
corrected function, even if its entries are right. Until it is rebuilt, only a scan of the table can show that a new key is unique.

**Attempts.** `FunctionRevisions` exempts simple patterns and templates. The old entries cannot serve meanwhile, since a wrong one would admit a duplicate.
Building the new index before the finalization was not tried.

**Test.** `EarlierDefinitionsTest.insertionReadsFewRowsWhileAUniqueIndexIsOutdated`, which is expected to fail.
