# The change stream skipped new commits after recover-majority

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber that had received the lost commits silently missed the first commits of the recovered cluster.

Cause: positions count bytes, so the new commits took the positions of the lost ones.

Fix: from cluster version 4, a forced view skips 2^44 positions, stored as a part without records. A start position inside it gets 55000,
and other consumers continue. Below version 4 an entry must do what it did, so the sites drop the slots with ordinary messages instead, and
[new slots refuse old positions](recreated-slot-skips-commits.md).

Rejected: marking all slots as lost, which also stops the consumers that were not ahead.

Cost: until a consumer confirms a position after the gap, a lag computed by subtraction includes it. `safe_wal_size` does not.

Test: `ForcedViewSlotTest`.
