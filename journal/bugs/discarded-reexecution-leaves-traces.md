# A discarded re-execution failed its transaction, sent notices and moved `currval`

Status: fixed

Found by the independent test of the fixes of SQL at d6af23b4, as four cases. Release 0.4.0 has the mechanism for SQL outside the replayable subset.
[A fix](set-config-aborts-beside-ddl.md) had extended it to every transaction that calls `set_config`.

Symptom: beside any DDL, a worker with a full `SKIP LOCKED` batch got 40001, and the loser of a unique key got 40001 instead of 23505. COMMIT sent the notices of a second execution, and `currval` returned an earlier draw.

Cause: an error of the re-execution ended the transaction, although its first execution could commit. Nothing restored the session, and its deferred checks read rows that the first execution had not used.

Fix: after an error, the first execution is certified, and keeps the result of its request id. The sequence values of the session and the deferred checks are restored. A new notice ends the re-execution, unless DDL raises it.
A step that calls a site function starts a re-execution only if an object that the transaction uses has changed.

The independent test of that fix at 2dd58d67 found two more traces. A statement that had queried the catalog counted as DDL, and still sent its notices. They now reach the client only if the
re-execution replaces the first execution. And COMMIT waited for an advisory lock that only the re-execution requested. Such a lock now ends it, and so does a new table lock that is not free.

Failed attempts: none.

Cost: a statement that would now raise a notice or take another advisory lock gives 40001, as in a replay.

Test: `ReexecutionTest`: `workerCommitsAlthoughItsReexecutionFails`, `discardedReexecutionLeavesNoDeferredCheck`, `loserOfAKeyGetsAUniqueViolationBesideDdl`, `repeatedStatementSendsNoNewNotice`,
`discardedReexecutionSendsNoNoticeAfterACatalogQuery`, `discardedReexecutionWaitsForNoNewLock` and `discardedReexecutionKeepsCurrval`.
