# The log's format

## Problem

The log is the only write-ahead log, and a site's ack promises that an entry is in it. Three things can break that
promise without anyone noticing:

1. Damage to a synced record looks like a torn tail. The site then votes with a shorter log than it acked.
2. Bytes beyond the logical end (a removed suffix, the rest of a torn group, the old content of a recycled file) become
   valid again when new records happen to end where an old one starts.
3. A failed `fdatasync` marks the pages clean, so a second one succeeds without writing them.

## Options

These were reasoned through, not built, except the last of each list.

Telling a torn tail from damage:

- Scan beyond the first invalid record for a valid one of a later group. It cannot see a zeroed or truncated tail, or
  damage in the last group, even after a clean shutdown.
- A separate file with the synced seqno. It needs an fsync of its own, or is up to 30 s old after a power loss.
- **A sync mark in the segment's first page**, written after each `fdatasync` and carried to the disk by the next. It
  costs one `pwrite` and one more dirty page per sync. After a process crash it is exact; after a power loss it is one
  group behind.

Stale bytes:

- Chain each checksum over the previous one. An entry that is removed and appended again unchanged restores the chain,
  and with it its old successors.
- Zero the tail before writing. That is up to 32 MiB of I/O during a view change.
- **Never overwrite a record.** A restart, a removed suffix and a failed write all start a new segment with a new salt,
  and a manifest says where each segment ends. One mechanism then covers rotation, both truncations, the reset for a
  state transfer, and case 3. It costs three fsyncs for each new segment, and the unused rest of the old file.

## Checks

`SegmentedLogTest` compares the log with a model under random appends, truncations, resets and restarts. It also damages
one file at random (a bit, a zeroed tail, a truncation) and requires that the log reports damage exactly when records are
missing.

## A restart after a failed fsync

The running process handled case 3, but a restart did not. Recovery called `fdatasync`, read the records beyond the sync
mark, and reported them as durable. After a writeback error Linux marks the pages clean and, on ext4 and XFS, keeps their
new content in the cache. The error is reported once, so the new process's `fdatasync` succeeds, and its reads return
records that the disk does not hold. The site would then ack them.

Dropping the tail is wrong, because after a power loss the mark is one group behind what was acked. Reading with
`O_DIRECT` is not available on every file system. Recovery now writes each record beyond the mark again, with the same
bytes, and syncs. That is at most two groups. The regression test stands in for the eviction by zeroing each record
after it has been read; no device with injected write errors was used.
