# A forwarded cancel request arrived late, and canceled the next statement

Status: fixed

Found by the independent test of late changes at bbbb81e3. It was a regression of 53941c85, and no release has it.

Symptom: after a link had stalled for 1.6 s, a statement that nobody had canceled got 57014.

Cause: the forwarding site closed the client's connection after a timeout, but its message had no expiry.

Fix: the session's site first answers with a deadline, 1 s ahead on its own monotonic clock. The forwarding site returns that deadline only if the
client's connection is still open, and then keeps it open for 2 s or until the confirmation. The session's site cancels nothing after the deadline.
An id ties each response to its request.

Failed attempts: none.

Cost: a forwarded request takes two round trips, and is dropped if a link stalls for over 1 s.

Test: `CancelForwarderTest`, which delays each message in turn.
