# A restarted site answers late after it reports ready

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: answers take over 3 s, and the site can lose its lease. Two later tests saw 32 such answers in 233,000 attempts.

Cause: suspected: nothing sheds the load that starves the apply thread of a cold JVM.

Fix: none yet.

Failed attempts: none.

Test: none. It shows only on busy cores, and the simulation has no model of CPU time.
