# After a full disk, a site stayed `disk_failed`

Status: fixed

Found by the independent test of late changes at bbbb81e3. It was a regression of 752093d0, and no release has it.

Symptom: one of three voters had ENOSPC during a flush, while the others kept committing. It never resumed, although its disk had space again.

Cause: the store fails if RocksDB does not resume, and only a call of its writer reports that. The full disk had stopped the log, so the apply thread
waited for the log, and made no such call.

Fix: the apply thread publishes while it waits for the log, as it does while it waits for entries or for memory. It thus meets the failure, and the site
restarts within its process.

Failed attempts: none was built. RocksDB could resume from a failed table file without a restart. But its Java binding throws before it calls
`RecoveryFilter` for any flush without a write-ahead log, which declines the recovery, and it has no call that resumes. Without that listener, ENOSPC
from a directory's fsync [blocks the site](failed-directory-fsync-blocks-site.md).

Cost: that restart closes the connections of the site's clients. 0.4.0 resumed without one.

Test: `ApplyPipelineTest.reportsStoreFailureWhileWaitingForTheLog`.
