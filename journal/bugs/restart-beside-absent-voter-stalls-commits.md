# A restart beside an absent voter stops commits for 10 s

Status: open after a boot; fixed for a restart of the process

Found by the independent test of the core's fixes, as a cost of [an earlier fix](rolled-back-site-skips-the-wait.md).

Symptom: while one voter of three was down, restarting another stopped commits for 10 s, instead of 1 s at 13a8d40.

Cause: the site could not tell its disk from an older image, so it always waited for the absent voter.

Fix: `VolatileWatermark` keeps the last durable vote and log position in `/dev/shm`, before they are acknowledged. No disk image has that file. If the disk matches it, and a
[running peer has followed its last run](memory-snapshot-skips-the-wait.md), the site does not wait. If the disk is behind it, the site waits for all voters. A file that is 5 minutes old vouches for nothing, since the disk may have run elsewhere.

Failed attempts: none was built. A record of a clean stop on the disk proves nothing, because an image of the stopped machine has it too. Nor does the boot id alone,
because a volume can be reverted without a boot. So the wait stays after a boot.

Cost: one write to memory for each sync.

Test: `VolatileWatermarkTest.restartedSiteDoesNotWaitForAbsentVoter`. `UndetectableFaultTest.resumesPromptlyAfterRebootBesideAbsentVoter` is expected to fail.
