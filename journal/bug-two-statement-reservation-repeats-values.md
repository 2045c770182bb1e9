# A range reservation in two statements repeats values

Status: open

Found by the independent test of the transactions' fixes after 784a217.

Symptom: Site 1 draws 1 and site 2 draws 33. `setval(s, 32)` at site 1, meant to reserve 1 to 32, makes the sequence return 33 again.

Cause: Each site has its own block, so the `setval` goes back. PostgreSQL does the same with CACHE.

Fix: None. In a statement of its own, the call is the same as a deliberate reset, which must go back. `setval(s, nextval(s) + n)` is safe.

Failed attempts: none.

Test: `SetvalRollbackTest.rangeReservationInTwoStatementsRepeatsNoValue` is expected to fail.
