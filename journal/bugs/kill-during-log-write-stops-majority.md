# A kill during a log write stops a bare majority for 60 s

Status: fixed

Found by the independent test of the fixes to the core at bf1c2c9.

Symptom: With one site down, SIGKILL of another during a large write caused the extended wait for absent voters.

Cause: The incomplete write had replaced the end mark, so it looked like damage.

Fix: `SegmentWriter` replaces the end mark last.

Failed attempts: none.

Cost: One more system call for each sync.

Test: `TornPageTest.endsAtEndMarkAfterKillDuringLargeWrite`.
