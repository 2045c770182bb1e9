# A large transaction delays others while a change stream is captured

Status: open

Found by the independent review of the records at 13a8d40.

**Symptom.** Beside 500,000 rows, other updates wait for over a second or get 53000.

**Cause.** The capture reads the row before each write, so the commit cannot use the staged writes.

**Fix.** None yet.

**Failed attempts.** None.

**Cost.** None.

**Test.** `OpenCommitBugsTest`, as an expected failure.
