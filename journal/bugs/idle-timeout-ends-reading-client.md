# The idle timeout ended a client that was reading

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: a COPY TO that was read at 140 kB/s ended under a timeout of 2 s.

Cause: the site noticed reading only when the socket became writable, which takes a third of the kernel's buffer.

Fix: before it ends a session, the site tries to write. If the socket accepts anything, the timeout starts again.

Cost: a client that has stopped reading can last one timeout longer.

Test: `OutputProgressTest`.
