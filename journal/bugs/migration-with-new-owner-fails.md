# A migration with a new owner or schema failed internally

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** 40003 or XX000 at COMMIT.

**Cause.** `NewMembers` bound the new table definition in the old catalog, which lacked its owner or schema.

**Fix.** The definition keeps the old owner and schema. The origin binds it as certification will, and certifies the scan if that
fails.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CommitFallbackTest`.
