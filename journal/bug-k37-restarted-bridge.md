# A bridge that has just restarted stalls the sites behind it

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: commits stall for up to 5 s, with 40003.

Cause: suspected: its cold JVM forwards each payload once for each destination, while every far site repairs its log through it with an unlimited window.

Fix: none yet.

Failed attempts: none.

Test: none. It shows only on busy cores, and the simulation has no model of CPU time.
