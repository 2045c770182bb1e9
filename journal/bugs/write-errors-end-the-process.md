# Lasting write errors end the process

Status: fixed

Found by the independent test of the core at 13a8d40.

Symptom: After 2 s of EIO the site exited.

Cause: `SiteServer` waited only for free space, and tried one restart.

Fix: It waits until a test write succeeds, and repeats a restart that fails with an I/O error.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.repeatsRestartUntilWritesSucceed`.
