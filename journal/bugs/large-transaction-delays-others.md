# A large transaction delayed others while a change stream was captured

Status: fixed

Found by: the independent review of the records at 13a8d40.

Symptom: beside 500,000 rows, other updates waited for over a second or got 53000.

Cause: the capture read the row before each write, so the commit could not use the staged writes. Its unwritten rows then [counted as an
overload](restore-overloads-idle-site.md).

Fix: `StagedCapture` prepares the stream's records as the chunks arrive. If the catalog or one of those rows changes meanwhile, the commit
applies single writes instead. Both ways store the same bytes.

The delay then moved to the chunks, of which 2 MB took the apply thread a second. So an origin also has at most about 16,000 writes pending.

Cost: staged transactions can take a quarter of the heap instead of an eighth. A million writes take about 60 commit latencies to send.

Test: `LargeCommitTest.capturedLargeTransactionLeavesLittleWorkToItsCommit` and `stagedCaptureStoresTheSameStreamAsSingleWrites`.
