# A restore from a mount point failed on lost+found

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: `ordo restore --archive` failed with AccessDeniedException for any user but root.

Cause: it lists every directory below the given one.

Fix: it ignores an unreadable `lost+found`. Any other such directory is still an error, because it could hold a forced view.

Cost: archive files inside an unreadable `lost+found` are ignored without a message.

Test: `ArchiveTest.ignoresAnUnreadableLostAndFoundDirectory`.
