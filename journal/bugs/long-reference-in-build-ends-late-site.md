# A foreign key value of 70,000 bytes in a build ended a site at each start

Status: fixed

Found by: the independent test of the core, of release 0.4.0.

Symptom: a site that computed the build of a foreign key at its commit exited with `IndexOutOfBoundsException`, where the others gave 23503.

Cause: the sort stores the length of a key in 16 bits, and the key of a reference had no limit.

Fix: a reference that is longer than any index key fails with 23503 at once. The sort checks the length.

Test: `BuildLimitsTest.referenceThatIsLongerThanAnyKeyHasNoParent`.
