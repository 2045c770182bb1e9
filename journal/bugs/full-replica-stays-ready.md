# A replica with a full disk stayed ready

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: it refused each update with 53000, but was `active`, and multi-host connection strings chose it.

Cause: its state and its readiness ignored the store's wait for space.

Fix: it is `disk_failed` meanwhile, is not ready, and ends its sessions like a site.

Failed attempts: none.

Cost: none. A replica still keeps no reserve.

Test: `ReplicaDiskFaultTest.isNotReadyWhileItsDiskIsFull`.
