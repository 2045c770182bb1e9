# An escrow checkout that took a lock after its read overwrote sales

Status: fixed

Found by the independent test of the core at 784a217.

Symptom: `sold` was 1 instead of 6. No release had the bug.

Cause: the lock made the origin execute the read again. Nobody had fetched the new result, so the later write counted as one
without a read.

Fix: a repeated result refers to the one that the client fetches, and is received exactly if that one is. Escrow values in held
results are certified.

Cost: none.

Test: `EscrowTrackingTest`.
