# A build wrote through the disk's reserve

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: a table rewrite that did not fit filled the disk to its last byte, and all other updates were refused meanwhile.

Cause: the free space was checked only before the build started.

Fix: the origin checks it while it waits for the build, and aborts the migration with 53100 once its own disk or a needed one is low. That ends the
build at all sites.

Failed attempts: none.

Cost: the build passes the reserve by what it writes in about 200 ms. A minority with smaller disks still fills them, and then fails the migration.

Test: `SpilledTransactionTest.diskShortageEndsRunningBuild`.
