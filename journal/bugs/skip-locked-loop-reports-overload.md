# A loop of SKIP LOCKED claims got 53000 at an idle site

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a function that claimed 15,000 rows one by one always got 53000.

Cause: each scan added its spare candidates to one request, which exceeded the size of a message.

Fix: after 1 MiB of candidates, the further scans of a statement offer no spare ones. All scans together get 54000 beyond 80,000 rows or 2 MiB of keys.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.routineClaimsManyRowsOneByOne`.
