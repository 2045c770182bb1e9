# Two archives did not fill each other's damage

Status: fixed

Found by: the independent test of suspected bugs at 13a8d40.

Symptom: a restore was refused although every entry was intact in one of them.

Cause: the reader left a file at its first damaged entry and never returned, and a damaged header ended the restore.

Fix: it keeps a cursor for each site, searches for the next intact entry after damage, and reports an unreadable file only if no other has
the entry.

Cost: a restore keeps one file open for each site, and searches a damaged file for its next entry.

Test: `ArchiveTest.archivesFillEachOthersDamageAtAnyByte`.
