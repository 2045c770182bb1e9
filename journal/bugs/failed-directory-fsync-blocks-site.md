# After ENOSPC from a directory's fsync, a site stayed failed and ignored SIGTERM

Status: fixed

Found by the independent test of the order at e16199f4.

Symptom: the site stayed `disk_failed` on a disk with space, and could not exit.

Cause: RocksDB resumes by itself after ENOSPC. After this failure its recovery flush never ends, and neither does a close. Its only flush thread
serves the whole process.

Fix: `RecoveryFilter` declines that recovery. The store fails, and the site restarts within its process.

Failed attempts: a timeout that failed the store, with `cancelAllBackgroundWork` before the close. The close still hung, because the recovery had
begun.

Cost: a restart within the process, once the disk has space. That also follows ENOSPC in a flush of RocksDB's write buffer or in the MANIFEST, because RocksDB's Java binding then fails to
call the listener, which declines the recovery too.

Test: `FlushFaultTest` with ENOSPC.
