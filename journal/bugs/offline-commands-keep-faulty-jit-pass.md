# Offline commands ran with a faulty JIT pass, and trusted their replay

Status: fixed

Found by the independent review at e16199f4.

Symptom: a probe failed in the JVMs of `restore`, `backup` and `import`: a new object in an arm of a conditional became null after a deoptimization.
In an offline backup such an exception would have aborted an acknowledged transaction silently.

Cause: only sites had `-XX:-ReduceAllocationMerges` and `-Xss2m`. `LogReplay` ignored the digests in the leases.

Fix: the launcher gives both options to every command. `VerifiedReplay` compares digests for `LogReplay` as for a point-in-time recovery. An abort by
an internal error reaches the disk only once a site's digest confirms it, and otherwise fails the command.

Failed attempts: none.

Cost: none.

Test: `LauncherTest` and `VerifiedReplayTest`.
