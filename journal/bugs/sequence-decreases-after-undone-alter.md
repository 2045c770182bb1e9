# nextval decreased after an undone ALTER SEQUENCE

Status: fixed

Found by the independent attack on the SQL fixes.

**Symptom.** One transaction got 1, 33 and 2. A later small MAXVALUE got 22023.

**Cause.** Each version of the sequence had its own block of 32 values.

**Fix.** All versions draw from the site's blocks. Those that such a transaction reserves start at one value, and grow with its
draws.

**Failed attempts.** None.

**Cost.** Its first draws each take a commit latency. [A later fix](maxvalue-below-reserved-block-is-refused.md) covers blocks
that were reserved earlier.

**Test.** `ChangedSequenceTest`.
