# One site's full disk aborted the large transactions of all others

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: a spilled INSERT at a healthy site got 40001, because its build had failed at a site without space.

Cause: the origin aborted at any site's report of a failure.

Fix: for a large transaction, a site that reports an I/O error counts like one that is down, as long as the others are a majority. Migrations pass over [only a replica](full-replica-aborts-migrations.md).
Other failures still abort.

Failed attempts: the first version counted a dead site among those others, so the transaction then waited forever. Only running sites count now.

Cost: that site stops at the commit, and restarts once its disk works.

Test: `SpillDiskFailureTest`.
