# A site that resumed from a pause forwarded a closed cancel request

Status: fixed

Found by the independent test of clients at da82c549. It was a gap in [the fix of late requests](late-cancel-ends-next-statement.md), and no release has it.

Symptom: a site paused for 1.2 to 2 s, and HAProxy closed a cancel request that waited there. The site then forwarded it, and a later statement got 57014.

Cause: only the site's own timeout ended a request.

Fix: the site also checks that the connection is open before it returns the deadline.

Failed attempts: none.

Cost: a client that closes its cancel request without waiting cancels nothing at another site, as in 0.4.0.

Test: `CancelForwarderTest.requestWhoseConnectionHasClosedCancelsNothing`.
