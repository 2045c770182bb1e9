# A shutdown during the commit of a build ended the site with exit code 70

Status: fixed

Found by the independent test of the last fixes at 88b00d9f. 0.4.0 has it too.

**Symptom.** A site that had missed a `CREATE INDEX` got SIGTERM while its apply thread computed the index. It logged "Cannot apply the entry",
and halted with exit code 70, without its orderly close. No data was affected.

**Cause.** `Engine.close` cancels all builds, also one that is being committed. `ApplyPipeline` took the `CancellationException` for a failure of the entry.

**Fix.** Once the engine is closed, a cancellation ends the apply thread without a publication. The store discards the open entry when it closes,
and the next start applies it again. Any other exception, and a cancellation without a shutdown, still halts the site.

An entry that has run for over 1 s is still recorded in `failed-entry` until it is applied, because the skip of an entry that hangs needs that record.

**Failed attempts.** None.

**Cost.** None known.

**Test.** `ApplyPipelineTest.abandonsAnEntryThatTheShutdownCancels`, `reportsACancellationWithoutAShutdown` and `reportsAnotherFailureDuringAShutdown`.
