# A migration's unreplayable expression conflicts with every writer

Status: open

Found by the independent test of transactions at 13a8d40.

**Symptom.** `ADD CHECK` with a non-ASCII regular expression gets 40001 in a block, beside one harmless write.

**Cause.** The apply thread checks the changed rows, and it runs only the replayable subset.

**Fix.** None yet. The origin could check the rows that changed before COMMIT, but not those that change while it is in flight.

**Failed attempts.** None.

**Cost.** None.

**Test.** `OpenCommitBugsTest`, as an expected failure.
