# A power loss that tears a log's header and its tail at a majority stops the cluster

Status: fixed

Found by the independent test of recorded histories, on the fixed log. By its code, 13a8d40 is suspect after any torn header.

Symptom: those sites, or an only voter, were suspect, and the cluster waited for `recover-majority`. No commit was lost on disk.

Cause: the sync mark is in flight together with the next group. With both garbled, `SegmentedLog.recoverSegment` could not tell a torn write
from damage to synced records. It also left a torn header without the end marks' flag, so that the next start overlooked an invalid tail.

Fix: the padding of each group ends with the previous sync mark. The latest copy replaces a torn header, and trails the synced records
by one group, as an unwritten header does. A header is never in flight before the first group is synced, so without any copy the log is still damaged.
Recovery restores the flag.

Failed attempts: none. Two alternating headers need a second page, which 0.2.0 would read as records.

Cost: 12 bytes for each sync.

Test: `TornPageTest.keepsSyncedRecordsWhenHeaderAndUnsyncedGroupAreTorn`; `reportsDamageToSyncedRecordsBesideTornHeader` checks the opposite case.
