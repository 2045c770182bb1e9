# One site's full disk refuses the updates of its replicas

Status: fixed

Found by `ordo fault-test --disk-images --replicas 3 full-disk` at 784a217.

Symptom: While only site 1 had a full disk, every update at the replicas that followed it got 53100.

Cause: The feed passed on the reason for which the site refuses its own clients, which includes its own disk.

Fix: The feed reports a shortage only if it leaves no majority with free space. A full site still forwards payloads, and a replica
leaves it when it stops being current.

Failed attempts: none.

Cost: None.

Test: `DiskSpaceMonitorTest.ownShortageRefusesReplicasUpdatesOnlyWhileItLeavesNoMajority`, and that scenario.
