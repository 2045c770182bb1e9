# One stalled upload blocked all large messages

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: other sessions that sent over 256 KiB were ended with 53200 for as long as it stayed connected.

Cause: a message reserves its length in the site's budget at its header, without a timeout.

Fix: `UploadTimeout` ends a connection whose large message advances by less than 64 KiB in 20 s. Until then, others can still get
53200.

Cost: such a message needs a link of 3.2 KB/s.

Test: `WorkingMemoryTest.stalledUploadIsTerminated`.
