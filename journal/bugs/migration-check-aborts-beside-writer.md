# A migration's unreplayable expression conflicts with every writer

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** `ADD CHECK` with a non-ASCII regular expression gets 40001 in a block, beside one harmless write.

**Cause.** The apply thread checks the changed rows, and it runs only the replayable subset.

**Fix.** If the apply thread could not evaluate the checks, `OriginChecks` does so at COMMIT for the rows that have changed. Only
later changes are certified.

**Cost.** Those rows are checked up to twice at the origin. A write that commits while the migration's commit is in flight is a
conflict, as is any write beside such an index expression: only unbounded work on the apply thread could check it. Outside a
block, both run online.

**Test.** `UnreplayableCheckTest`.
