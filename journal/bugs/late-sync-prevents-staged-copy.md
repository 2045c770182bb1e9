# A large COPY is not staged if Sync arrives late

Status: fixed

Found by the review of [an earlier fix](late-sync-refuses-hold-cursor.md).

Symptom: in the extended protocol, a COPY of over 32 MiB into an empty table is staged only if Sync arrives together with Execute.
Otherwise it is one transaction, to which the size limit applies.

Cause: `CopyLoad` selects its strategy at Execute. It cannot wait for the next message, because the client may wait for
CopyInResponse first.

Fix: such a load is staged as one in a block is. Its hidden parts commit, and the step that shows them stays in the implicit
transaction until Sync.

Cost: as any staged load, it gets 40001 if its table gets other rows meanwhile.

Test: `LateSyncCopyTest`.
