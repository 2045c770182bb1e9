# Review of changed fault tests

Reviewers who wrote none of these tests read each change, and compared it with its original.

| Test | Change | Verdict |
| --- | --- | --- |
| The `overload` scenario | Since a7389d8, its statement is costly only in replay | A less strict workload. `CostlyUpdateOverloadTest` restores the original in simulated time, with a model of the workers' queue. It passes if workers have a core, and is expected to fail if three sites share two: clients then wait 1 s for workers, and only 2 s are refused |
| `view-change-crash` | A window of 16 MB, and a follower that is cut off first | As strict: both restore the original's conditions. The default window is untested |
| `electsThroughHubWhoseDiskIsStalled` | 3 s instead of a draft's 1.5 s | Less strict. Restored, and [passes after a fix](../bugs/lost-payloads-are-fetched-slowly.md) |
| The slower site's share in `ContentionTest` | A sixth instead of a draft's fifth | Less strict. Restored, and passes |
| The pauses in `ContentionTest` | 100 instead of 40 | Stricter |
| `keepsTheBoundWhenALateCommitWaitsForACutOffAttachedSite` | Another schedule; the original is a test of its own | As strict |
| `TimestampOrderTest` | Other bounds for a changed algorithm, in f939697 | Less strict by 1 to 3 ms at five sites, and stricter at four. `commitsInTwoOneWayDelays` restores the upper bounds, and is expected to fail, by 1 to 2 ms at four sites. Meeting them would make every commit depend on all nine sites again |
| `verifyFindsTheSameWrongRowAtMajority` | Asks another site for the report | The same assertion. It no longer needs an answer from the outvoted site, which stops at once |
| `OnlineMigrationTest`, `RestoreOrderTest` | They find a started change in `ordo_schema_changes`, since the catalogs omit it | As strict. The latter now also asserts that its query differs outside a dump |
| `answersOpenSessionBetweenLogins` | Reads `now()`, which the event loop fixes, instead of a worker's clock | As strict, with the same limit. It failed on busy cores, and still fails without the pacing |
| `TimeSearchTest`, `ArchiveTest.recoveryIgnoresAFastClockAndAnotherCluster` | Their entries have an advancing stable seqno, as real ones do | As strict, with the same clocks and assertions |
| All other changes since 784a217 | Expected failures became plain tests, and cases were added | No limit, timing, workload or seed is less strict |

## `PublishedMigrationTest.streamAndRowsAgree`

cc32a1bc let this test accept 0A000 from the publisher, and then run the statements one by one. A reviewer who did not write that change checked it.

- It was justified. The seed, statements and 400 rounds are the same, and 2 rounds are refused. Both delete the rows of a table without a primary key and then add a column
  with a default, which [a subscriber can silently skip](../bugs/later-ddl-changes-old-row.md). The original required that to commit, and its copy of stored bytes cannot see that harm.
- It was less strict than necessary: it accepted any number of refusals, also on a table with a primary key, and ignored errors of all split statements but the last.
- It now allows at most those 2, only without a primary key, and every split statement must succeed. The other 398 rounds have the original's assertions.

## Tests that had not been seen to fail

- `ReplayableSyntaxTest` fails when a parser gets a new keyword.
- `SegmentedLogTest.recoveredTailIsDurableIfItWasOnlyInPageCache` fails without `TailRewrite.rewriteRecords`.

## Failures on busy machines

`FaultToleranceTest` checks the 3 s bound in real time, so it needs its cores. It passes on two cores of its own. It failed once at a load average of 136 on 32 cores,
with one answer of 3.7 s; commits had stalled for 2.6 s before the first fault. The earlier failures, whose logs are lost, occurred on busy machines too.

## A suspicion that broke no promise

`UpstreamLink` drops a payload that has queued for 4 s. Its client gets 40003, or 40001 once a later payload is applied. `ReplicaTable` then ignores any copy, so both
outcomes are true: `ReplicaGuaranteesTest.commitThatWasReportedAsDroppedHasNoEffectWhenItIsSentAgain`.

## The differences between 13a8d40 and 74c840a6

The independent test of the fixes at 74c840a6 found none of these less strict.

| File | Change |
| --- | --- |
| `FaultInjector`, `ConnectivityOracle`, `simulation/pom.xml` | None to the logic |
| `PartitionScenarioTest` | It keeps 3,000 ms and adds 1,500 ms. The new case of a chain allows 7,000 ms, and is expected to fail at 3,000 ms |
| `ReconfigurationScenarioTest`, `TimestampOrderTest` | More tests |
| `SiteProcess` | A `ForkException` still fails a test, unless it forked that disk |

## The differences between ad6e011f and fdf48fa3

The scenarios of `ordo fault-test`, `FaultToleranceTest`, the models in `spec` and the existing frozen logs are unchanged, apart from imports.
No limit, duration or seed of an existing test in the reviewed files has changed.

| File | Change | Verdict |
| --- | --- | --- |
| The checker's `Recorder` and `RecordingSession` | A request id is set inside its transaction. Further clients lock rows and resolve generated ids | Stricter. The former clients remain |
| `SqlStates` | 55P03 became a normal answer to every attempt | Less strict. Since 7b13a127 only an attempt with `lock_timeout` may get it, which is as strict |
| The simulation's `HistoryChecker` | `AtMostOnce` permits a further commit of an id whose earlier commits wrote nothing | As strict for the new promise. No commit may follow a write, a duplicate error needs a write, and `FencedAttemptNeverCommits` is new |
| `SqlApplication`, `SlowLinkScenarioTest` | Locking clients, and one more test | As strict. Only new tests start those clients |
| `FrozenLog` | It skips logs below version 5 if the build lacks the previous release | As strict in CI, which permits no skipped test |
| `FrozenReplayTest` | It also applies logs of version 4 | Stricter for versions 2 to 4. The bundled engine of 0.3.0 now evaluates them, so version 5 needs logs of its own when it is released |
| `keepsTheAllowList`, `ReplayableSyntaxTest` | Deleted in 7dd2b589 | Less strict. Both are restored in fdf48fa3, with their original expected values |
| `RestoredDiskTest`, `SiteFaultTest`, `VolatileWatermarkTest` | The verdict on a disk comes from the start-up planner | As strict, with the same faults and expected results |
| `OfflineSiteTest` | Calls follow the methods that moved to `StoreWithLog` | As strict |

## The differences since cc88ac5e

A model that wrote none of these changes reviewed them.

| File | Change | Verdict |
| --- | --- | --- |
| The checker's `AvailabilityChecks` | `CUT_OFF_SERVICE` accepts 57P01, with which a cut-off site now ends sessions | As strict. It does so only for a session outside `stale` mode that received no row |
| `ReplicaTest` | An open session at a removed replica is ended instead of refused | As strict. A new session must still get the original refusal |
| `waitsForTheWholeLeaseOfARenewalThatWasDeliveredLate` | It asserts that the client's read at the other site is refused, instead of the end of that site's 1.5 s lease | As strict for P3, with the same schedule |
| `killWaitsForMainThreadThatExitsLast` | The main thread lingers for 2 s instead of 30, and the expected failure became a plain test | As strict. A `kill` that does not wait returns within milliseconds |
| `ordersViewAfterLastPayloadOfNonMember` | A stall of 8 s beside the original 3 s | Stricter |
| `findsRoutesOfLongChainWithinBound` | An expected failure, now of the worst of six seeds | Stricter. The original seed is among them, and the bound is the same |
| `keepsLeasesBesideLargePayloadsOnSlowLinks` | An expected failure, which now accepts any wrong answer instead of only 40003 | The same load and assertion. It no longer pins how the open bug shows |
| `UpstreamLinkTest` | An expected failure became a plain test | Stricter |
| The simulation's `SiteProcess` | A checkpoint is stored only once the log is durable up to it | As strict. It models the store's rule |
| The simulation's `RandomSimulation` | At the end, a member may be a standby whose region has a voter | As strict. Other variants have no standby, and draw the same random numbers |
| `spec/broadcast.pml`, `ModelCheckTest`, `RaceTest` | Offered votes, and more cases | Stricter |
| `holdersCommitAgainAfterAStallAtTheOnset` | It became a case of `overloadRefusesPaymentsOnlyBeforeTheyHoldALock` | Stricter. The load is the same, and the first 4 s now count |
| `SerialEquivalenceTest` | It maps storage ids and the oids of schema changes, which now depend on the allocating site | As strict. All keys and values are still compared, and a key without a table fails |
| `OnlineMigrationTest` | It also finds a started or leftover change in `ordo_builds` | As strict |
| `SchemaChangeFairnessTest`, `SetvalRollbackTest` | The conflicting DDL names the same sequence | As strict. Unrelated DDL no longer conflicts, so this restores the original's condition |
| `FaultTestRun` | Standbys do not count towards the majority that excuses a stall | Unchanged without standbys. After a takeover it still counts the founding voters |
| The chain of nine in `PartitionScenarioTest` | 3,000 ms instead of 7,000 | Stricter |
| The simulation's `FaultInjector` | 0a3d53b4 allowed fewer disk losses during a takeover | Less strict. 4dd1f98d restored the original, with which `StandbySimulationTest` passes |
| `checkerFindsLocksThatDoNotExclude` | With locks off, any of the 20 seeds must fail the exclusion check, and not the first seed that fails | As strict for its purpose. That seed now fails `FormerHolderNeverCommits` first, which is right without locks |

## A second review of cc88ac5e to 4703b7e6

Another model that wrote none of the changes confirmed the verdicts above for `SerialEquivalenceTest`, `OnlineMigrationTest`, `SchemaChangeFairnessTest`,
`SetvalRollbackTest`, `checkerFindsLocksThatDoNotExclude`, `commitsAtEverySiteOfChain`, the checker and `FaultTestRun`. It also reviewed these.
c7e5fd2c has the restorations.

| File | Change | Verdict |
| --- | --- | --- |
| `LsmTreeTest` | A memtable of 128 KiB instead of 64, and half of the scans were short | Less strict. The 64 KiB and the long scans are restored, the short scans are additional, and it passes |
| Its two tests of truncated files, `neverStoresEntriesPastTheDurableLog`, `reportsADamagedOrMissingFileAsCorruption` | They ran only with direct flushes, which an unfinalized cluster does not use | Less strict. They now pass in both flush modes |
| The serial comparison's `RecordingClient` | It ignored any constraint violation in the last request of any transaction with several | Less strict than its reason needs. Apart from 23505, it now does so only for a transaction with `ALTER TABLE` |
| Its `Response` | 23505 matches any error of PostgreSQL, and a `SKIP LOCKED` query may return a subset | Justified by the documented race on a unique key. Both sides must still fail, and only the new job queues have optional rows |
| `WideningMigrationTest` | A rewrite now commits beside a writer | As strict. The storage id shows the rewrite instead of 40001, and the writer's value must survive |
| `ConflictScopeTest` | The client has the default search path | As strict, with the same expected outcomes |
| `GeneratedRequestIdTest` | An exclusion constraint instead of an index, which is now a build | As strict. It is still a change in steps, and the original statement has a test of its own |
| The scenarios of `ordo fault-test` | Five more scenarios, and the slow copy also within a region | Stricter |

## Tests that changed before 0.4.0

A model that wrote none of these tests compared each with its original. The verdicts here and in the next section are model-labelled.

| Test | Change | Verdict |
| --- | --- | --- |
| `ChangeSenderTest` | 3b4c0e1d removed its cases of migrations | Less strict. They asserted net changes and refusals that no longer exist, but random migrations alone replaced them. `MigrationScenarioTest` restores their SQL: 162 streams equal PostgreSQL's, and 121 real subscribers end with the right rows, 29 of them after an error and a new copy |
| `PublishedMigrationTest` | 3b4c0e1d dropped type and key changes from `streamAndRowsAgree`, and accepts any number of refusals at version 4 | Justified: a rewrite sends no rows, and those refusals are documented. Version 5 permits none. The scenarios above cover the dropped statements. No test bounds the size of 0.3.0's records of previous definitions |
| `BodyMigrationTest`, `StoredNamesTest` | 95d0eed8 removed cases | Less strict. They are ported to bound bodies, whose objects cannot be dropped, and pass. `EarlierDumpTest` has the restores, in the form that 0.3.0's dumps have |
| `EarlierDefinitionsTest` | 95d0eed8 replaced edited definitions with keyspaces of the releases | Less strict. Nine tests are added for the lost cases, and pass. Those of verified indexes are obsolete, since the finalization rebuilds them |
| `RestoreOrderTest` | A body needs USAGE only at its creation | Justified. It is PostgreSQL's rule |
| `UpgradeGuardsTest` | Advisory locks get 0A000 at cluster version 2 | As strict for the new behavior, in which no such lock spans the upgrade |
| `GeneratedRoutinesTest` | 6 seeds, and a replay only in their total | Less strict. 12 seeds and a replay in each are restored, and pass |
| `ProcedureTransactionTest` | A conflict after `pg_sleep` became competing calls | Less strict. `pg_sleep` now prevents a repetition, so `conflictRepeatsOnlyTheLastTransaction` is restored with a lock. The competing calls must commit something |
| The serial comparison's 23505 | It matched any error | Less strict than its reason needs. It now does so only in the last request. Seeds 1 to 6 pass |
| Its `SKIP LOCKED` | Any subset, in any order and with repetitions | Less strict. Repetitions now fail. A check of the order [failed with every seed](../bugs/claimed-rows-ignore-order-by.md), so `ClaimOrderTest` is expected to fail |
| `seeksPastRangeTombstone` | No compactions | Less strict. The case with a compaction [is expected to fail](../bugs/compacted-range-deletion-is-scanned.md) |
| The database simulation | A wait for a block of ids gets 40001 | Justified, since nested waits distorted time, but nothing bounded the real wait. `CatalogIdBlocksTest` does: 25006 after 2.6 s |
| `ShopFailoverTest` | The documented `socketTimeout` is 4 s instead of 1 s | The same assertions, with fewer abandoned requests. The pool behind HAProxy keeps 1 s. The overload from reconnections at 1 s is avoided, not fixed, and has no test |
| `FaultToleranceTest` | None | It passed once on two cores of its own at 194b51d1, while the other 30 were busy |

The journal's entries that named removed or renamed tests now name their successors.

Not done:

- The serial comparison still ignores 23505 in the last request of several, and any class 23 there beside `ALTER TABLE`, so it misses a spurious one. It does not check that an omitted row was locked.
- The default window of `view-change-crash`, the checker's voters after a takeover, and other seeds of the link cap in two steps were not run. The verdicts above on `overload` and `TimestampOrderTest` stand.
- The 5 s stall on half of the cores and the two dumps that do not restore are documented limits. They were not reproduced.
- The restored tests were not run against the old bugs, whose code no longer exists.

## The differences between e16199f4 and 42b352fb

The scenarios of `ordo fault-test`, its checker, the models in `spec`, the existing frozen logs and the text of the promises are unchanged.

| File | Change | Verdict |
| --- | --- | --- |
| `PointInTimeRecoveryTest`, `SpilledWritesTest` | New classes of the same names replaced them | Less strict: both tests were lost. They are restored unchanged as `RecoveryUnderLoadTest` and `SpillEquivalenceTest`, and pass |
| The simulation's `OrderChecker` | During a takeover, a quorum may be a majority both without the predecessor and without the successor | As strict for the new rule. Such a set intersects every majority before, during and after the takeover |
| The simulation's `SiteProcess` | It always enabled that rule | Less strict, since a cluster of version 5 lacks it. The same 300 seeds now also run without it, with the original checker, and pass. No run enables it at only some sites, as a finalization briefly does |
| `PublishedMigrationTest` | Unchanged, but its versions 4 and 5 no longer included the latest | Less strict. Version 6 is added |
| The simulation's `HistoryChecker` and `EngineReplica`, `VirtualCluster` | Outcomes are compared too, and sites have different hints | Stricter |
| `AdvisoryLockTest`, `TableLockRetryTest` | They no longer write a table that another session has locked | Justified. That write was the bug, and the assertions are the same |
| `ShortBatchTest`, `JobQueueTest` | Two aborted workers now commit, an expected failure became a plain test, and another has a new name | Stricter |
| `MessageReaderTest` | A second large message waits instead of failing. An expected failure became `StalledUploadTest` | As strict |
| `CatalogFormatTest` | The unknown version is 3 instead of 2 | As strict |
| `ReleaseUpgradeTest`, `FrozenReplayTest`, `FrozenLog`, `ScriptedComparisonTest` | More releases, logs and scripts | Stricter |
| `ApplyPipelineTest`, `BulkImportTest`, `RowLockOverloadTest`, `SpilledTransactionTest`, the fixtures | Hooks whose defaults keep the former behavior | As strict |

A script searched the about 260 new test methods for missing assertions, assumptions and caught exceptions. Its five matches all assert, some in a helper.
The others were not read one by one, nor run without their fixes. `refusesHistoryThatAForcedRecoveryHasDiscarded` has the same archive as
`namesSiteThatMayHaveDiscardedTheHistory`, which requires the restore to succeed, so no fix can make both pass.

## Regression tests without their fixes

The tests of 48 commits between e16199f4 and 71122c50 ran on their own commit, with the previous commit's main code. In 35 commits, at least one test failed.
Those of 10 need the fix to compile, so this method shows nothing for them. Three commits passed: one changes the layering, one adds a test to an earlier fix, and
one has `PartitionedClaimTest`, which does fail at a later commit once its fix is reverted.

| Test | Change | Verdict |
| --- | --- | --- |
| The checker's `Connectivity` | It counts a standby towards the majority after a takeover | Stricter. It had excused all sites in `standby-takeover` |
| The serial comparison | It checks the order of `SKIP LOCKED`, and has subpartitions, ties, float sums and `ctid` | Stricter. The ties fail on e16199f4 in both seeds. The subpartitions passed there in four seeds |

## The differences between 71122c50 and 845c804b

A model that wrote none of these changes read each removed line. It did not read the few later changes of tests.

| Test | Change | Verdict |
| --- | --- | --- |
| Expected failures whose bugs are fixed | They became plain tests | As strict or stricter |
| `VolatileWatermarkTest` | It watches for 12 s instead of 60 s, and then checks the holder's commits | Shorter, with a further assertion. As an expected failure it had never reached the 60 s |
| `SetvalRollbackTest` | The view without the crashed site is ordered before the other site draws | Narrower. Until that view, the transaction counts as open |
| `TimeSearchTest` | The leases of the former expected failure carry digest seqnos | Justified, since real ones do. It now asserts the exact seqno for three leads |
| `PointInTimeRecoveryTest`, `ArchiveTest` | Two expected failures that could never pass are replaced | Stricter. The refusal is asserted |
| `ContinuousVerificationTest` | Its wrong row has two bytes swapped | As strict. A read now repairs the former change |
| `SchemaChangeFairnessTest` | The starving blocks have `ordo.row_locks = off` | As strict. The former blocks have a test of their own, which commits |
| `TableLockTest` | A partition is attached beside the lock at version 5 | As strict. Version 6 refuses that attachment |
| `ClientGuaranteesTest` | An expired id gets OD003 instead of committing again | Stricter |

## The tests on two cores

`./ordo test` passed at 71122c50 on two cores, with 4,485 tests and none skipped, in 1 h 57 min. `ReleaseUpgradeTest` took 49 minutes of that. The other 30 cores were busy.

## The checker's takeovers, and the tests from 845c804b to ae3bd46f

Another model, which wrote none of these changes, read them and ran nothing.

| Test | Change | Verdict |
| --- | --- | --- |
| `Connectivity`, `FaultInjector` | The window `REPLACED` | At least as strict for the injector's schedules. Only a takeover that is recorded inside an outage of the majority could prolong an excused period |
| `SetvalRollbackTest` | The skip at ALTER SEQUENCE was undone, so its test is an expected failure | Less strict than at f7f10eb6, which added it. Its case of `RESTART` and its assertion of 40001 are not restored |
| `PostgresComparisonTest`, `CorrectedIndexTest`, `EarlierDefinitionsTest` | The change of `to_char` was undone | Less strict than at 60fc5a97. The exclusion of floats that 0.4.0 had is back, and the difference is an expected failure |
| `CostlyUpdateRefusalTest` | The writer's costly insert precedes the refusal | The refusal is checked more strictly. An open writer's admission after it is no longer exercised |

## Fixes without a test, and checks that had not been repeated

A model that wrote none of the earlier tests did these at 0133d6e3, on three cores of a busy machine. The verdicts are model-labelled.

| Subject | Check | Result |
| --- | --- | --- |
| A failed fsync in a state transfer or the archive; a role that is replaced during a login | Each fix was removed | `StateTransferTest.oneFailedSyncEndsTheDownload`, `ArchiveTest.writesTheLastSegmentAgainBeforeItContinues` and `ConcurrentLoginTest` fail. The archive's test injects no failure |
| `CREATE INDEX` across a finalization | Three processes from 0.3.0 (three runs) and 0.4.0 (one), with six kinds of index beside updates | All 25 statements that overlapped the finalization succeeded. Each index had the table's rows at every site |
| The UPDATE in a trigger of COPY, with `wait` | `CopyTriggerLockTest` is new, and fails without the fix. The lock was also seen from another site | It locks and waits. A COPY cannot run again, so it gets 40001 if the holder changes the row |
| A second skipped entry | The original reproduction, on two processes from 0.1.0 | The sites became active after each skip |
| Procedures that commit, on partitions | 4,599 pipelined calls at three sites moved rows between partitions and updated a hot row, beside attempts to detach and attach, a pause and a SIGKILL | 298 succeeded with all of their commits, and 135 got OD004. Each call left a prefix of its commits, none after 40001, and each row was in its partition |
| `view-change-crash` with the default window | One run of a build that sets 128 KB, with five sites and `--in-flight 1500` | The scenario arose, and the checks passed. The window keeps a burst of 30,000 out of the broadcast, so the scenario retains its 16 MB |
| The link cap in two steps | Seeds 1 to 40 | Five fail. An expected failure now has [other seeds](../bugs/link-cap-in-two-steps.md) |
| The stall on half of the cores | `ContentionTest.commitsAtASiteWithHalfOfItsCoresAfterAViewChange` is new | It passes, so this model of a slow apply thread does not reproduce the 5 s |
| The two dumps | `pg_dump` and `psql` | [Both fail](../bugs/printed-view-is-refused.md), as in PostgreSQL 15. `UnrestorableViewTest` is expected to fail |

The overload from reconnections at `socketTimeout=1` needs nine cold sites on 32 cores, and was not run. It still has no test.

## The tests from da82c549 to b37db988

A model that wrote none of these changes read each one that removes or alters a line of an existing test. The verdicts are model-labelled.

| Test | Change | Verdict |
| --- | --- | --- |
| `RecordingClient`, in 2a90d37d | Under tiny thresholds, it does not compare a partition violation at the end of a block that has created a partition | Justified, since a build reports a later row at `COMMIT`, but too broad: it also excused the errors of ordinary writes. Since 9848bde4 it excuses only 23514 that names the default partition. As after `ALTER TABLE`, nothing checks that such a row existed. `SerialComparisonTest` is as strict as before |
| `NameResolution`, `RandomStatements`, `HeldResultTest`, `PipelinedCommitTest`, `ReadFreshnessTest`, `InterruptedWaitTest` | `to_char` is wrapped in `initcap` | As strict. They need a statement that cannot be replayed, and the results and random draws are the same. These workloads therefore do not replay `to_char`, which `ConflictScopeTest` does |
| `ConflictScopeTest` | Its unreplayable function is `regexp_replace`, and two expected failures pass | Stricter. The former statement must commit |
| `FailoverUnderLoadTest.sharesTheRefusalsBeyondTheCapacity` | A burst of 198% instead of 144%, since that causes no refusal any more | As strict. The original burst has a test of its own, with no refusal and 1.5 s instead of 3 s. That holds for its seed: [5 of 16 such bursts](../bugs/few-sites-refuse-a-burst.md) still have refusals |
| `PartitionScenarioTest.findsRoutesOfLongChainWithinBound` | An expected failure passes | Stricter, with the same seeds, chains and bound |
| `OwnRowLockTest`, `SetvalRollbackTest`, `SharedLimitsTest`, `MemoryWaitTest`, `SmallReplicaTest` | Expected failures became plain tests | Stricter. The exclusion key's two sessions are now at different sites, and its table has a primary key. The cases of `RESTART` and of 40001 in `SetvalRollbackTest` are back |
| `StoredPasswordTest` | It searches the messages for a part of the password | Stricter |
| `CancelForwarderTest`, `UpstreamLinkTest`, `ReplicaTransferTest`, `ReplicaTrustTest`, `StateTransferTest`, `SiteMemoryTest`, `PointInTimeRecoveryTest`, `PublicationChangeTest`, `RandomFaults` | Changed signatures and fixtures, and more cases | As strict, with the same assertions, limits and seeds |

The reviewer wrote 9848bde4, and the new cases of `TimestampOrderTest`, `ExtremeValueMemoryTest.groupsOfWideSumsSpillOrFail` and two of `CostlyUpdateLimiterTest`. These only add checks, and had no other review.

From b37db988 to c3740ce4, read by a non-author: 9848bde4 only narrows the exemption of 2a90d37d. In `CostlyUpdateLimiterTest`, a new case advances its clock by 2 s instead of 1 s, since a high cost now lasts longer, which another case asserts.
