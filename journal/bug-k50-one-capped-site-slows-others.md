# One site with capped links causes errors at the others

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: other sites answer after more than 1 s, or with errors.

Cause: not known.

Fix: none yet.

Failed attempts: in the simulation, a cap of 0.5 Mbit/s at any follower delays no other site beyond 0.2 s.

Test: none. It shows only on busy cores, and the simulation has no model of CPU time.
