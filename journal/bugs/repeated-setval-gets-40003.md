# A repeated setval got 40003 without a fault

Status: fixed

Found by the independent test of range reservations, as a lead, and reproduced with two `setval` loops at each of three sites.

Symptom: a `setval` that had lost for over 2.8 s committed, but its client got 40003.

Cause: its attempts may last a minute, but they shared the deadline of one answer. The last one had no time left to confirm its commit at
the client's other sites, and only 200 ms to be ordered.

Fix: each attempt of a schema change has its own deadline.

Failed attempts: none.

Cost: none.

Test: `SchemaChangeFairnessTest.commitsAfterManyLostRounds`.
