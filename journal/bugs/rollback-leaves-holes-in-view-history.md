# A rollback to 0.4.0 left holes in the history of views

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: after a second upgrade, a donor did not know the views that had ended during the rollback. A site that had stopped in one of them kept a needless backup, and needed the space for it.
An end that was recorded just before a crash, and that the cluster then lost, also stayed in the file.

Cause: only an empty history was filled from the log.

Fix: each start reads the views from the log, back to the latest one whose recorded start the log confirms.

Failed attempts: none.

Cost: three reads of the log at each start. A hole remains beyond 16 views, or if the log was trimmed under 0.4.0.

Test: `ViewHistoryTest`.
