# `ordo cluster restart` fails if the killed site's main thread exits last

Status: fixed

Found by the independent test of the fixes at 74c840a6. 13a8d40 has it too.

Symptom: with that thread at nice 19 on a busy core, the new site ends with "Address already in use".

Cause: `ManagedProcess.isExiting` takes a single thread without descriptors for a zombie.

Fix: it reads the process's state from `/proc`.

Test: `ManagedProcessTest.killWaitsForMainThreadThatExitsLast`.
