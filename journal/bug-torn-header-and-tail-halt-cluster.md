# A power loss that tears a log's header and its tail at a majority stops the cluster

Status: open

Found by the independent test of recorded histories, on the fixed log. By its code, 13a8d40 is suspect after any torn header.

Symptom: those sites are suspect, and the cluster waits for `recover-majority`. No commit is lost on disk.

Cause: the sync mark is in flight together with the next group. With both garbled, `SegmentedLog.recoverSegment` cannot tell a torn write from damage to synced records.

Fix: none yet. Two alternating marks in separate pages would always leave one.

Failed attempts: none. Taking the case for a torn tail would hide damage to acknowledged records.

Test: `TornPageTest.keepsSyncedRecordsWhenHeaderAndUnsyncedGroupAreTorn`, which is expected to fail.
