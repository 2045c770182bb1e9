# Undoing ALTER SEQUENCE ... CACHE took values back

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** After `setval`, 101 was returned twice.

**Cause.** The position of an undone generation was dropped.

**Fix.** The surviving generation inherits it if it continued the same counter.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ChangedSequenceTest`.
