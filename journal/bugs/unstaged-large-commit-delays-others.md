# An unstaged large commit delays others

Status: open

Found by: the independent review of the records at 13a8d40.

Symptom: other commits wait while it is applied, for about a second for each 500,000 rows.

Cause: a commit is applied at one position, and the store stages writes only in the heap. So a transaction is applied row by row if it
exceeds a quarter of the heap, changes the schema, or was being sent when the site restarted.

Fix: none. It needs staging on disk, with a seqno that is set afterwards. The bound on staging was doubled instead; more would let the
staged rows and the open transactions exhaust the heap.

Failed attempts: none was built. Staging the stored chunks again at a restart would cover only that trigger, and would move the same work to the start.

Test: `LargeCommitTest.unstagedLargeTransactionLeavesLittleWorkToItsCommit`, which is expected to fail.
