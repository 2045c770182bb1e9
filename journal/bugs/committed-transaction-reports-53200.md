# A committed transaction was answered with 53200

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: a session that was ended for its memory inside pgjdbc's `commit()` got 53200, although the transaction was stored.

Cause: the termination took effect between Execute and Sync, and discarded the held CommandComplete.

Fix: `CommitReport` follows a commit from its submission to ReadyForQuery. CommandComplete is released at once, a termination
waits for a Sync that has arrived, and any other error in that interval becomes 40003. So does a timeout of the functions that
change slots, replicas or cluster settings.

Cost: none.

Test: `CommitReportTest`.
