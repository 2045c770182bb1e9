# The upload timer retains a closed session

Status: fixed

Found by CI at 36ccae7, where `LargeCopyTest` exhausted its heap on a fast machine.

Symptom: a connection that had sent a large message stayed reachable for up to 20 s after it closed, with its buffers, outside every memory budget. In tests it retained a whole site, so the faster the tests ran, the more sites the heap held.

Cause: `UploadTimeout` scheduled its check on a JVM-wide timer, and could not cancel it.

Fix: closing the session cancels the timer. The other timers of a session are cancelled already, or belong to its event loop.

Failed attempts: none. Cost: none.

Test: `WorkingMemoryTest.uploadTimerDoesNotRetainAClosedSession`.
