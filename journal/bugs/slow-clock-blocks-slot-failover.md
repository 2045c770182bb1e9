# A slow clock delayed a slot's failover

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: START_REPLICATION waited for the clock's whole offset.

Cause: a slot's lease ends in ordered time, which stands still until the slow clock reaches the dead site's last one.

Fix: a waiting consumer also counts the renewals that its site applies. After 4 s of its monotonic clock without one, it releases the slot
under the stored owner token.

Cost: such a takeover orders one more message. A live consumer whose renewals are not applied for 4 s loses its slot to the waiting one.

Test: `SlotFailoverTest.abandonedSlotIsFreedWhileTheOrderedTimeStandsStill`.
