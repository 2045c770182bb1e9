# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. One for [each bug](#bugs).

## Foundations

- [What certification-based replication offers, and what Ordo takes](00-the-family.md)
- [The baseline: plain certification](baseline.md)

## Broadcast, log and transport

- [The broadcast protocol: where it departs from the starting design](broadcast-protocol.md)
- [Who sends the payloads](payload-dissemination.md)
- [Timestamp order: below the sequencer's latency floor](timestamp-order.md)
- [Availability under overlapping faults](failover.md)
- [Packet loss between sites](packet-loss.md)
- [Packets and wake-ups on the commit path](packets-and-wake-ups.md)
- [The log's format](log-format.md)

## Certification, replay and hot rows

- [Replay: committing the transactions that fail certification](replay.md)
- [The replayable subset](replayable-subset.md)
- [One apply thread, or parallel replay](parallel-replay.md)
- [Escrow columns](escrow-columns.md)
- [Certifying large ranges by their changes](large-ranges.md)
- [Certifying conditions and constraints by the changed rows](predicate-reads.md)
- [Needless aborts](needless-aborts.md)
- [Catalog loads, large transactions and stuck entries](apply-thread-limits.md)
- [Advisory locks as queues in the order](advisory-locks.md)
- [Whose request id it is, and for how long](request-id-ownership.md)

## Overload

- [Admission control, early abort and SKIP LOCKED](flow-control.md)
- [Congestion control](congestion-control.md)
- [Overload detection under faults](overload-detection.md)

## Storage

- [The memory overlay over RocksDB](storage-overlay.md)
- [The range cache, and the cost of a written row](range-cache.md)
- [Reading table files without RocksDB](table-reader.md)
- [Compression of imported rows](compression.md)
- [Compressing single values](value-compression.md)
- [The write path, background priorities and large transactions](write-path.md)
- [Staggering and pacing compactions](compaction-pacing.md)
- [Long readers beside short transactions](long-readers.md)

## SQL

- [The SQL executor: slots, one join operator, and plans without statistics](sql-executor.md)
- [SQL values and their encodings](values-and-codecs.md)
- [The catalog: one version key, and expressions as text](catalog.md)
- [Plans that survive skew](adaptive-plans.md)
- [Online index builds and validation](online-schema-changes.md)
- [Triggers](triggers.md)
- [Deferrable keys](deferrable-keys.md)
- [Spilling sorts and aggregates](spilling.md)
- [SQL of applications that were not written for Ordo](application-sql.md)

## Clients

- [The client protocol's threads and read path](client-protocol.md)
- [The cost of a client request, and the tail at the peak](request-path.md)
- [Event loops for clients: fewer, and separate ones for updates](client-event-loops.md)
- [COPY beyond the transaction limit](copy-in-parts.md)
- [Bounding what a client makes a site hold](session-memory.md)

## Recovery, replicas and the change stream

- [State transfer](state-transfer.md)
- [Restarting a site under load](cold-start.md)
- [A rolling restart under load](rolling-restart.md)
- [Rolled-back disks, clones and the last good copy](rollbacks-and-last-copies.md)
- [Point-in-time recovery from the order](archive.md)
- [Replicas: the order or the net writes, and whose lease](replicas.md)
- [The change stream: where it is stored, and what a position is](change-stream.md)

## Checks

- [Making the model check exhaustive](model-check.md)
- [The history checker and the fault tests](history-checker.md)
- [Fault runs at 40 GB](fault-runs-at-full-size.md)
- [Can the checks fail?](planted-bugs.md)
- [PostgreSQL's regression suite](postgres-regression-suite.md)
- [Audit of durability, determinism and privileges](audit.md)
- [Review of changed fault tests](fault-test-review.md)
- [Suspected transaction bugs that broke no promise](suspected-transaction-bugs.md)

## Measurements

- [A cheaper load generator](load-generator.md)
- [The link emulator, and nine sites on a small machine](local-cluster.md)
- [Nine sites on one machine](one-machine.md)
- [Where the time goes at the peak, on 8-core virtual machines](measuring-on-virtual-machines.md)
- [Figures on data that fits in the cache, at 601185d](figures-on-small-data.md)
- [How the cost grows with connections, transaction size and interface](cost-of-size-and-interface.md)
- [Fair runs of the peers](peers.md)
- [Rejoins and restarts on nine machines](rejoin-runs.md)
- [The peak at 40 GB on nine machines](full-size-runs.md)
- [BenchBase: TPC-C and SEATS](benchbase.md)

## Bugs

### Open

- [A BEGIN ATOMIC body of an earlier release follows its caller's search path](bug-earlier-body-is-captured.md)
- [A backup after a second forced recovery is not rolled forward from a shared archive](bug-backup-after-second-forced-recovery.md)
- [A bridge that has just restarted stalls the sites behind it](bug-k37-restarted-bridge.md)
- [A cut-off site serves unmarked reads during its lease](bug-lease-outlives-partition.md)
- [A dropped table sends an enum label under its former name](bug-dropped-table-mixes-labels.md)
- [A forced recovery beside a live majority splits the cluster](bug-forced-recovery-splits-cluster.md)
- [A generated key column stops a subscriber](bug-generated-key-stops-subscriber.md)
- [A login misses a role's latest settings](bug-login-misses-own-role-default.md)
- [A migration can need an intermediate schema at a subscriber](bug-migration-needs-intermediate-schema.md)
- [A name in a parameter escapes certification before the first write](bug-name-parameter-escapes-certification.md)
- [A range reservation in two statements repeats values](bug-two-statement-reservation-repeats-values.md)
- [A replica stays on a link that is too slow for small rows](bug-replica-stays-at-slow-upstream.md)
- [A restart beside an absent voter stops commits for 10 s](bug-restart-beside-absent-voter-stalls-commits.md)
- [A restarted site answers late after it reports ready](bug-k38-restarted-site-loses-lease.md)
- [A restore refuses an overload if another one precedes its caller](bug-restore-refuses-overload-around-body.md)
- [A rewrite of a referenced table stops a subscriber before the upgrade is finalized](bug-parent-rewrite-before-finalization-stops-subscriber.md)
- [A rollback without a witness loses a commit](bug-rollback-without-witness-loses-commit.md)
- [A row that changes in memory is served](bug-memory-error-changes-row.md)
- [A stalled upload holds the budget for large messages for 20 s](bug-stalled-upload-holds-budget.md)
- [A subscriber stores a new column's values in the column whose name it takes](bug-new-column-takes-former-name.md)
- [A subscriber stores a new table's rows in the table whose name it takes](bug-new-table-takes-former-name.md)
- [A subscriber stores the wrong label in a column that becomes an enum](bug-converted-column-swaps-labels.md)
- [A swap of unique values reset a subscriber's own columns](bug-swap-resets-subscriber-columns.md)
- [An index on a function keeps the keys that an earlier release computed wrongly](bug-other-corrections-outdate-function-index.md)
- [An offline backup is refused just after keep-store](bug-kept-store-refuses-offline-backup.md)
- [An unstaged large commit delays others](bug-unstaged-large-commit-delays-others.md)
- [Catalog counts and dependencies include the member of an unfinished schema change](bug-catalog-counts-include-unfinished-member.md)
- [Confirmed transactions are sent again after a failure](bug-change-stream-repeats-confirmed.md)
- [Debezium's incremental snapshot fails on a hot row](bug-debezium-incremental-snapshot-is-empty.md)
- [NULLIF in a function or a table's expression returns the wider type of its arguments](bug-nullif-widens-type-in-definitions.md)
- [One large message on slow links ends leases](bug-large-message-on-slow-links-ends-leases.md)
- [Shifted unique values with a USING conversion stop a subscriber](bug-converted-unique-values-stop-subscriber.md)
- [The first queue after a deep fall of the bandwidth outlasts the deadline](bug-deep-link-cap-outlasts-the-deadline.md)
- [The routes of a long chain form slowly](bug-long-chain-forms-slowly.md)
- [The same error at a majority outvotes the correct site](bug-same-error-at-majority-outvotes-correct-site.md)
- [`ordo cluster restart` fails if the killed site's main thread exits last](bug-restart-races-last-main-thread.md)
- [date() of a literal with an offset depends on the time zone in a function](bug-date-of-literal-in-function.md)

### In other software

- [Some Node.js drivers hide an error at COMMIT](bug-drivers-hide-commit-error.md)

### Fixed

- [%ROWTYPE kept the old columns](bug-rows-rowtype-after-alter-table-in-block.md)
- [(alias).column ignored column aliases](bug-aliased-field-is-not-found.md)
- [A %ROWTYPE variable lost fields after DDL](bug-rowtype-variable-loses-fields.md)
- [A BEGIN ATOMIC body assigned the wrong column after a rename](bug-body-assigns-wrong-column-after-rename.md)
- [A CALL that wrote nothing committed the request id](bug-request-id-taken-by-read-only-call.md)
- [A CHECK on a whole row made pg_dump fail](bug-whole-row-check-breaks-pg-dump.md)
- [A COMMIT that was refused for lack of workers left its block open](bug-refused-commit-leaves-transaction-open.md)
- [A COPY's notices had no limit](bug-copy-notices-are-unbounded.md)
- [A COPY's trigger events exhausted the heap](bug-copy-trigger-events-exhaust-heap.md)
- [A DELETE before a TRUNCATE stopped a subscriber](bug-truncate-after-delete-stops-subscriber.md)
- [A DELETE beside REPLICA IDENTITY FULL exhausted every heap](bug-published-delete-crashes-all-sites.md)
- [A Flyway instance that has waited for its lock applies a migration twice](bug-flyway-applies-migration-twice.md)
- [A MAXVALUE below a reserved block is refused](bug-maxvalue-below-reserved-block-is-refused.md)
- [A RETURN body depended on its caller's settings](bug-body-depends-on-caller-settings.md)
- [A RETURN body needed its caller's USAGE on schemas](bug-body-needs-callers-schema-usage.md)
- [A RETURN body reached a SECURITY DEFINER function without USAGE](bug-body-calls-definer-without-usage.md)
- [A RETURN or BEGIN ATOMIC body was bound again at each call](bug-standard-body-binds-again.md)
- [A `RETURN` or `BEGIN ATOMIC` body kept a schema's former name](bug-schema-rename-breaks-return-body.md)
- [A `jsonb` index made its table unwritable at sites of 0.1.0](bug-upgrade-jsonb-key-blocks-old-sites.md)
- [A backup of a site without rows verified](bug-backup-of-empty-site-verifies.md)
- [A backward clock step stops the cluster](bug-backward-clock-step-stops-cluster.md)
- [A batch of updates with long IN lists never committed](bug-filtered-updates-never-commit.md)
- [A block committed with an outdated enum label or row type](bug-catalog-use-escapes-certification.md)
- [A block committed with an outdated row type of a function's signature](bug-signature-row-type-escapes-certification.md)
- [A block committed with the outdated definition of a table that it had not read](bug-unread-table-escapes-certification.md)
- [A bound FOR UPDATE portal returned deleted rows](bug-bound-portal-locks-deleted-rows.md)
- [A bound locking portal with LIMIT returned too few rows](bug-bound-portal-with-limit-returns-too-few-rows.md)
- [A bound portal made an update of a hot row abort](bug-bound-portal-aborts-hot-update.md)
- [A bridge that forms or heals stalls commits](bug-k36-bridge-forms-and-heals.md)
- [A call that wrote nothing in its replay committed the request id](bug-request-id-taken-by-replayed-call.md)
- [A call that wrote only in replay committed without its request id](bug-request-id-omitted-from-replayed-call.md)
- [A cap of all links in two steps ends leases](bug-k48-link-cap-in-two-steps.md)
- [A capitalized CSV header in another order swapped columns](bug-import-swaps-columns-under-capitalized-header.md)
- [A cascade ran without a search path](bug-error-cascade-runs-without-search-path.md)
- [A cast to regclass found the index of an unfinished schema change](bug-regclass-cast-finds-unfinished-index.md)
- [A chained replica drops open requests](bug-chained-replica-drops-requests.md)
- [A change of to_char outdated indexes of 0.2.0](bug-upgrade-outdates-to-char-index.md)
- [A check that calls an earlier RETURN body left its restored table empty](bug-earlier-return-body-loses-restored-rows.md)
- [A column merged by USING lost its scale](bug-k16-using-column-loses-scale.md)
- [A committed transaction was answered with 53200](bug-committed-transaction-reports-53200.md)
- [A committed update answered XX000](bug-committed-update-reports-enum-error.md)
- [A condition with side effects ran for rows that a comparison rejects](bug-volatile-condition-runs-for-rejected-rows.md)
- [A constant setval after a draw repeated that value](bug-setval-after-insert-repeats-value.md)
- [A constant setval after an insertion is ignored, or repeats a value](bug-restarted-setval-is-wrong.md)
- [A consumer that starts at a failing site gets 40003](bug-consumer-start-reports-unknown-outcome.md)
- [A correlated subquery repeated its random choice](bug-correlated-random-choice-repeats.md)
- [A crash after the discard of a fork's log skipped the quarantine](bug-fork-crash-skips-quarantine.md)
- [A cursor WITH HOLD followed later settings](bug-hold-cursor-keeps-settings.md)
- [A cursor lost rows under a locking WITH query](bug-locked-with-query-loses-cursor-rows.md)
- [A cursor omitted rows after a failed FETCH](bug-cursor-skips-rows-after-failed-fetch.md)
- [A cursor on a locking view returned rows that its transaction had deleted](bug-cursor-on-locking-view-returns-changed-rows.md)
- [A cursor returned changed rows of a locking subquery in a join](bug-joined-locking-subquery-returns-changed-rows.md)
- [A cut-off site answered `SHOW ordo.seqno` unmarked](bug-show-seqno-unmarked-at-cut-off-site.md)
- [A damaged block at start-up causes a crash loop](bug-damaged-block-crash-loop.md)
- [A data-only dump under SET EXPRESSION ... NOT VALID did not restore](bug-dump-of-unvalidated-expression-is-not-restored.md)
- [A data-only dump with --inserts did not restore under SET EXPRESSION ... NOT VALID](bug-data-only-inserts-are-not-restored.md)
- [A dead site keeps an advisory lock](bug-dead-site-keeps-advisory-lock.md)
- [A deferred NOT VALID key fails on an older orphan](bug-deferred-not-valid-key-fails-on-orphan.md)
- [A division ran before the condition that guards it](bug-division-precedes-its-guard.md)
- [A dump and its restore removed a leading U+FEFF](bug-dump-round-trip-strips-bom.md)
- [A dump cut a `char(n)` default to one character](bug-dump-truncates-char-default.md)
- [A dump had the constraints of an unfinished schema change](bug-dump-has-pending-constraints.md)
- [A failed autocommit statement returned its rows if Close preceded Sync](bug-failed-commit-returns-rows-before-close.md)
- [A failed first statement under a savepoint was not certified](bug-failed-first-statement-escapes-certification.md)
- [A failed fsync damaged the archive](bug-k68-failed-fsync-damages-archive.md)
- [A fast clock stops a stamper](bug-fast-clock-stops-stamper.md)
- [A flush on a slow disk could fail the store](bug-flush-during-write-stop-fails-store.md)
- [A forced view at the start of an archive file blocked every restore](bug-forced-view-at-segment-start.md)
- [A former only voter deposes the majority](bug-reverted-sole-voter-deposes-majority.md)
- [A former owner kept its privileges](bug-former-owner-keeps-privileges.md)
- [A former serial column repeated its identity values after a restore](bug-identity-after-serial-restarts-after-restore.md)
- [A function captured a call in a stored definition](bug-replaced-function-captures-stored-call.md)
- [A function with an empty search path stored any value in a generated column](bug-hardened-function-stores-generated-value.md)
- [A function's result was exempt like an escrow column](bug-function-result-escapes-certification.md)
- [A function's whole row showed its column aliases](bug-whole-row-of-function-shows-aliases.md)
- [A joined volatile subquery ran for each row](bug-rows-random-window-recomputed-in-join.md)
- [A joiner could apply an entry that the sites had skipped](bug-joiner-applies-skipped-entry.md)
- [A kill during a log write stops a bare majority for 60 s](bug-kill-during-log-write-stops-majority.md)
- [A kill while the saved log was applied left out its commits](bug-kill-abandons-saved-log.md)
- [A large COPY is not staged if Sync arrives late](bug-late-sync-prevents-staged-copy.md)
- [A large deferred check never committed](bug-deferred-foreign-key-never-commits.md)
- [A large transaction delayed others while a change stream was captured](bug-k52-large-transaction-delays-others.md)
- [A later checkpoint destroyed the untrimmed log of a damaged store](bug-later-checkpoint-drops-untrimmed-log.md)
- [A later routine took the call of a body that an index used](bug-later-routine-outdates-index.md)
- [A literal before BETWEEN lost its time of day](bug-rows-string-literal-compared-with-two-types.md)
- [A lock before the first read got 40001 after a migration](bug-lock-taken-first-gets-40001.md)
- [A lock during a scan missed the previous holder's writes](bug-advisory-lock-in-scan-reads-old-row.md)
- [A lock moved the snapshot past DDL on a joined table](bug-lock-moves-snapshot-past-joined-table.md)
- [A lock moved the snapshot under a candidate of SKIP LOCKED](bug-skip-locked-with-advisory-lock-loses-update.md)
- [A lock moved the snapshot without a check](bug-advisory-lock-moves-snapshot-unchecked.md)
- [A lock without a wait missed the previous holder's writes](bug-lock-holder-misses-predecessor.md)
- [A locking cursor on an ordered view returned deleted rows](bug-locking-cursor-on-ordered-view.md)
- [A locking cursor's hidden column captured ORDER BY](bug-hidden-column-captures-order-by.md)
- [A locking portal with side effects returns changed rows](bug-locking-portal-with-side-effects-returns-changed-rows.md)
- [A locking query with more rows than its fetch size was not replayed](bug-fetchval-with-inner-lock-is-not-replayed.md)
- [A log repair on a slow link never makes progress](bug-log-repair-silences-its-source.md)
- [A long link made a point-in-time restore end late](bug-long-link-extends-restore.md)
- [A migration in a DO block omitted unrelated reads under load](bug-do-block-migration-under-load-loses-updates.md)
- [A migration in a DO block omitted unrelated reads](bug-do-block-migration-loses-update.md)
- [A migration of 60 tables never committed](bug-migration-of-many-tables-never-commits.md)
- [A migration that added and filled two columns stopped a subscriber](bug-backfill-migration-stops-subscriber.md)
- [A migration that dropped or replaced a unique index stopped a subscriber](bug-replaced-index-stops-subscriber.md)
- [A migration was sent with a mixture of schemas that stopped every subscriber](bug-former-name-mixes-stream-schemas.md)
- [A migration with a new owner or schema failed internally](bug-migration-with-new-owner-fails.md)
- [A migration's unreplayable expression conflicts with every writer](bug-migration-check-aborts-beside-writer.md)
- [A new column captured a BEGIN ATOMIC body's parameter](bug-new-column-captures-body-parameter.md)
- [A new enum label failed a staged COPY](bug-staged-copy-fails-beside-new-enum-label.md)
- [A non-ASCII ORDO_PASSWORD was replaced in the C locale](bug-init-replaces-non-ascii-password.md)
- [A parameter could not have a type that its transaction had created](bug-parameter-of-new-type-fails.md)
- [A parameter with two uses took the first type](bug-accepted-parameter-with-inconsistent-types.md)
- [A peer with slow links and a longer log blocks the resumption after an outage](bug-slow-peer-blocks-resumption.md)
- [A peer's damaged log record blocks a rejoin](bug-damaged-log-record-blocks-rejoin.md)
- [A point-in-time restore on a full disk omitted the archive](bug-point-in-time-restore-on-full-disk-lacks-commits.md)
- [A portal returned later and rolled-back rows](bug-portal-returns-later-and-rolled-back-rows.md)
- [A power loss that tears a log's header and its tail at a majority stops the cluster](bug-torn-header-and-tail-halt-cluster.md)
- [A prepared statement returned values under the wrong names](bug-prepared-statement-swaps-columns.md)
- [A quoted path in ordo.conf was taken as a relative one](bug-quoted-archive-directory-is-relative.md)
- [A raised failure timeout blocks the rejoin](bug-raised-failure-timeout-blocks-rejoin.md)
- [A range reservation conflicted with its own nextval](bug-range-reservation-conflicts-with-itself.md)
- [A range reservation got no answer for 14 s](bug-range-reservation-has-no-answer.md)
- [A range reservation in one statement included values of other sites](bug-range-reservation-falls-back-to-setval.md)
- [A range reservation repeated sequence values](bug-range-reservation-repeats-values.md)
- [A re-execution changes a row that a locking portal has returned](bug-reexecuted-portal-is-not-serializable.md)
- [A read of an escrow column through a MATERIALIZED query conflicted](bug-materialized-query-hides-escrow-read.md)
- [A read-only savepoint left a transaction without a read set](bug-read-only-savepoint-loses-commit.md)
- [A readmitted site blocks a bare majority](bug-readmitted-site-blocks-majority.md)
- [A record of the wrong shape was padded or cut](bug-accepted-record-shape-mismatch.md)
- [A record result became NULLs](bug-rows-record-result-becomes-nulls.md)
- [A recursive modification could overflow the stack before its depth limit](bug-recursive-modification-overflows-stack.md)
- [A recursive query computed a joined volatile subquery once](bug-recursion-keeps-volatile-subquery.md)
- [A regclass column of an expired snapshot gave XX000](bug-regclass-fetch-reports-internal-error.md)
- [A regclass literal was not certified](bug-regclass-literal-escapes-certification.md)
- [A regclass parameter made a transaction conflict with unrelated DDL](bug-name-parameter-prevents-reexecution.md)
- [A regclass parameter named a former object](bug-regclass-parameter-misses-commit.md)
- [A regclass parameter or result ignored the snapshot](bug-regclass-parameter-escapes-snapshot.md)
- [A regtype literal in a view prevented renaming its type](bug-regtype-literal-blocks-rename.md)
- [A reload after TRUNCATE stalled all sites](bug-truncate-and-reload-stalls-apply.md)
- [A removal that must be refused applies later](bug-site-removal-applies-after-failure.md)
- [A removed site serves its old checkpoint](bug-removed-site-serves-checkpoint.md)
- [A removed site's checkpoint causes a false fork](bug-checkpoint-of-removed-site-causes-false-fork.md)
- [A rename while a view was dropped made a body delete all rows](bug-recreated-view-makes-body-delete-all-rows.md)
- [A repeated query of DDL ignored statement_timeout](bug-repeated-ddl-has-no-answer.md)
- [A repeated setval got 40003 without a fault](bug-repeated-setval-gets-40003.md)
- [A replay over deleted rows stalls all sites](bug-replay-over-deleted-rows-stalls-all-sites.md)
- [A replay's outcome depended on the plan cache](bug-search-path-plan-cache-diverges-replay.md)
- [A replayed locking portal was not serializable](bug-replayed-portal-is-not-serializable.md)
- [A replayed result was formatted with later settings](bug-replayed-result-uses-later-settings.md)
- [A replica copied checkpoints for ever](bug-replica-copies-for-ever.md)
- [A replica deletes the last copy of commits that a forced recovery has lost](bug-replica-deletes-lost-commits.md)
- [A replica drops commits while it sends large rows](bug-replica-drops-commits-beside-large-rows.md)
- [A replica halted at each start after two recoveries with the same view number](bug-replica-halts-after-two-recoveries.md)
- [A replica stays with an upstream that receives nothing from it](bug-replica-stays-after-one-way-failure.md)
- [A replica that is ahead of a forced recovery hangs](bug-replica-ahead-after-recovery.md)
- [A replica that is removed during its copy still receives all rows](bug-removed-replica-keeps-copying.md)
- [A replica's backup lacked commits after a stop on a full disk](bug-replica-backup-after-failed-flush-lacks-commits.md)
- [A reset of an unseen escrow row became a difference](bug-escrow-reset-becomes-difference.md)
- [A restart erases the evidence of a reverted volume](bug-restart-erases-rollback-evidence.md)
- [A restarted statement could deadlock on an inherited lock](bug-inherited-lock-deadlocks.md)
- [A restore followed the history that a second forced recovery had abandoned](bug-restore-after-second-forced-recovery.md)
- [A restore followed the history that recover-majority had discarded](bug-archive-restores-discarded-history.md)
- [A restore from a mount point failed on lost+found](bug-restore-fails-on-lost-and-found.md)
- [A restore left the tables of an ordinary owner empty](bug-dump-restore-loses-rows-of-ordinary-owner.md)
- [A restore refused a trigger on a table with a generated column](bug-upgraded-trigger-is-not-restored.md)
- [A restore refused an overload that followed its caller](bug-restore-refuses-overload-after-body.md)
- [A restored body called a built-in function in place of the user's](bug-restored-body-calls-built-in-function.md)
- [A restored cluster repeated stream positions](bug-restore-reuses-stream-positions.md)
- [A restored dump lacked a table whose CHECK names a row type](bug-restore-omits-table-with-row-type-check.md)
- [A restored dump lacked an index on a RETURN body](bug-restore-omits-unique-index.md)
- [A restored dump lacked each view on a view whose owner has a grant](bug-restore-omits-view-on-granted-view.md)
- [A restored memory snapshot can acknowledge another payload](bug-restored-memory-acknowledges-other-payload.md)
- [A restored table of wide rows lacked its primary key](bug-restore-omits-primary-key-of-wide-table.md)
- [A restored view returned one row of nulls](bug-dump-leaves-placeholder-view.md)
- [A retry behind a lock saw its own commit](bug-request-retry-after-lock-sees-own-commit.md)
- [A retry got 23505 on its first attempt's row](bug-request-retry-gets-unique-violation.md)
- [A reused `ordo init` directory loses a commit](bug-reused-init-directory-loses-commit.md)
- [A rewrite duplicated a subscriber's rows](bug-rewrite-duplicates-subscriber-rows.md)
- [A rewrite erased the rows of a subscriber whose publication omits insert or delete](bug-rewrite-empties-partial-subscriber.md)
- [A rewrite of a referenced table stopped a subscriber](bug-parent-rewrite-stops-subscriber.md)
- [A rewrite that was sent as updates still truncated empty tables](bug-rewrite-beside-empty-child-stops-subscriber.md)
- [A rewrite with unchanged keys was not sent as updates](bug-rewrite-with-unchanged-keys-is-not-streamed.md)
- [A role that was renamed before the upgrade lost its request ids](bug-request-id-orphaned-by-earlier-release.md)
- [A rollback of setval repeats later sequence values](bug-rollback-of-setval-repeats-values.md)
- [A rollback took sequence values back](bug-sequence-values-repeat-after-rollback.md)
- [A rolled-back site skips the wait for absent voters](bug-rolled-back-site-skips-the-wait.md)
- [A routine caused the side effects of rows that it never fetched](bug-k15-routine-computes-unfetched-rows.md)
- [A row with a long text form killed each site that streamed it](bug-wide-text-row-crashes-stream-sites.md)
- [A schema change waited without a bound beside other schema changes](bug-ddl-starves-beside-other-ddl.md)
- [A second power loss tears the records that a start writes again](bug-second-power-loss-tears-recovered-records.md)
- [A serial restore overloaded an idle site](bug-restore-overloads-idle-site.md)
- [A session's thread could change the queues of visibility waiters](bug-visibility-waiters-race.md)
- [A setval beside two updates stopped a subscriber](bug-change-stream-order-stops-subscriber.md)
- [A silent survivor counts as consenting to a forced recovery](bug-silent-survivor-consents-to-recovery.md)
- [A site served its diverged state after an internal error in replay](bug-k28-local-replay-error-serves-diverged-state.md)
- [A site that catches up on large rows exhausts its heap](bug-large-rows-backlog-check.md)
- [A site that has missed a large row never rejoins over slow links](bug-large-row-stops-lagging-site.md)
- [A site that returned to its readable store discarded its saved log](bug-readable-store-discards-saved-log.md)
- [A site that was down during the upgrade from 0.1.0 ran under neither release](bug-upgrade-halts-site-that-was-down.md)
- [A site three links from the sequencer counts as cut off](bug-k45-site-three-links-away.md)
- [A site with a smaller heap crashed at every start](bug-smaller-heap-crash-loop.md)
- [A skipped entry left a gap in an archive that was behind](bug-skipped-entry-leaves-archive-gap.md)
- [A slot that was created again after recover-majority skipped commits](bug-recreated-slot-skips-commits.md)
- [A slot that was created during a large DELETE exhausted every heap](bug-new-slot-during-delete-crashes-all-sites.md)
- [A slow clock delayed a slot's failover](bug-slow-clock-blocks-slot-failover.md)
- [A staged COPY in a block checked a deferred key early](bug-staged-copy-checks-deferred-key-early.md)
- [A staged COPY refused its own last part](bug-staged-copy-refuses-its-last-part.md)
- [A staged COPY saw a new snapshot and time in each part](bug-staged-copy-is-not-serializable.md)
- [A start before the archive's volume was mounted left a silent gap](bug-archive-silent-gap-after-restart.md)
- [A strict read after Parse and Flush was outdated](bug-strict-read-after-prepare-is-outdated.md)
- [A subquery of equal text removed a view's filter](bug-rows-equal-subquery-text-drops-filter.md)
- [A subquery with a MATERIALIZED query evaluated its unused columns](bug-materialized-query-evaluates-unused-column.md)
- [A subscriber applied changes to the wrong table after a swap of names](bug-truncated-swap-fills-wrong-table.md)
- [A subscriber never left a cut-off site](bug-subscriber-stays-at-cut-off-site.md)
- [A subscriber truncated a temporary value to a duplicate](bug-truncated-temporary-value-stops-subscriber.md)
- [A subscriber's initial copy omitted a generated key column](bug-initial-copy-omits-generated-key.md)
- [A successful dump did not restore](bug-dump-is-not-restorable.md)
- [A sudden cap of all links ends leases](bug-k35-sudden-link-cap.md)
- [A swap's temporary value failed an index expression at a subscriber](bug-temporary-value-fails-index-expression.md)
- [A table was truncated without the dropped table that referred to it](bug-dropped-child-splits-truncation.md)
- [A table's expressions ignored the search path](bug-rows-definition-ignores-search-path.md)
- [A text literal made a restore lose a generated column or a view](bug-text-literal-breaks-restore.md)
- [A torn sector loses a commit](bug-damaged-sector-loses-commit.md)
- [A transaction left its imported snapshot](bug-imported-snapshot-moves.md)
- [A transaction with a dropped table was sent with two schemas](bug-dropped-table-mixes-schemas.md)
- [A trigger erased sales beside a second counter](bug-trigger-with-second-counter-loses-sales.md)
- [A trigger made a checkout erase other sales](bug-trigger-loses-escrow-sales.md)
- [A trigger that derives an escrow column aborted checkouts](bug-derived-escrow-column-aborts-checkout.md)
- [A type change in steps made a RETURN body read other columns](bug-type-change-makes-body-read-other-column.md)
- [A unique index of 0.1.0 on AT TIME ZONE 'MSK' accepted a duplicate](bug-unique-msk-index-accepts-duplicate.md)
- [A view of 0.1.0 failed after the upgrade](bug-upgrade-breaks-star-view.md)
- [A view of 0.1.0 that groups by a primary key was not restored](bug-upgraded-grouping-view-is-not-restored.md)
- [A view of a whole row depended on every column](bug-rows-whole-row-view-after-column-change.md)
- [A view that grouped by NULLIF failed once the upgrade was finalized](bug-finalization-breaks-grouped-nullif.md)
- [A view with * over a USING join was refused](bug-error-view-star-with-using.md)
- [A view with a regtype literal was not restored](bug-dump-leaves-type-literal-unqualified.md)
- [A view's volatile function ran for unselected rows](bug-rows-volatile-view-column-runs-for-all-rows.md)
- [A volatile function in FROM ran twice](bug-rows-volatile-function-in-from-runs-twice.md)
- [A volatile key was evaluated twice](bug-rows-volatile-key-evaluated-twice.md)
- [A volatile set-returning call ran for rows beyond the limit](bug-set-returning-call-runs-before-limit.md)
- [A widened generated column gained digits](bug-widened-generated-column-gains-digits.md)
- [A written new label took a former name, and a subscriber stored the wrong one](bug-new-label-takes-former-name.md)
- [ADD COLUMN shifted a view's columns](bug-rows-view-columns-shift-after-add-column.md)
- [ALTER PUBLICATION dropped its transaction's earlier changes](bug-altered-publication-drops-earlier-changes.md)
- [ALTER TYPE parsed a quoted default as the new type](bug-type-change-parses-default-again.md)
- [AND CHAIN lost the access mode after an error](bug-rows-and-chain-after-error.md)
- [About one in 400 asyncpg logins failed](bug-asyncpg-login-fails-on-nonce.md)
- [After 40003, a statement's name had an unacknowledged text](bug-retracted-deallocate-keeps-new-text.md)
- [After 40003, psycopg's prepared statement was missing](bug-retracted-parse-breaks-connection.md)
- [After ALTER TYPE, ON CONFLICT missed a partial index](bug-type-change-breaks-partial-upsert.md)
- [After RENAME COLUMN, a BEGIN ATOMIC body deleted every row](bug-renamed-column-makes-body-delete-all-rows.md)
- [After UPDATE ... FROM, an escrow read counted for the wrong row](bug-update-from-misattributes-escrow-read.md)
- [After a repeated join, a selected key did not identify its escrow row](bug-repeated-join-misattributes-escrow-read.md)
- [After a self-join, an escrow read counts for the wrong row](bug-self-join-misattributes-escrow-read.md)
- [After the upgrade, queries ignored an index whose time zone is a column](bug-upgrade-disables-index-on-zone-column.md)
- [An UPDATE of no row in WITH left the request id set](bug-request-id-survives-update-in-with.md)
- [An absent site cannot copy from added sites](bug-absent-site-cannot-copy-from-added-sites.md)
- [An aggregate sorted by another value than its argument](bug-aggregate-sorts-by-second-evaluation.md)
- [An application's setting became undefined when its first value was undone](bug-custom-setting-becomes-undefined.md)
- [An archive that was ahead of its site skipped a forced view](bug-archive-ahead-of-survivor.md)
- [An array function blocked an event loop](bug-array-function-blocks-event-loop.md)
- [An earlier index on a time zone prevented the replay of other statements](bug-earlier-index-denies-replay.md)
- [An early abort gave a false 23505](bug-early-abort-false-unique-violation.md)
- [An early abort showed the values of a transaction that never committed](bug-early-abort-exposes-lost-transaction.md)
- [An empty "char" stopped a binary subscriber](bug-empty-char-stops-binary-subscriber.md)
- [An empty pid file made every `ordo cluster` command fail](bug-empty-pid-file-blocks-cluster.md)
- [An enum parameter stored the wrong label after a lock wait](bug-enum-parameter-after-lock-stores-wrong-label.md)
- [An enum parameter stored the wrong label](bug-enum-parameter-uses-wrong-labels.md)
- [An enum parameter was committed under another label](bug-enum-parameter-escapes-certification.md)
- [An escrow checkout that took a lock after its read overwrote sales](bug-escrow-sale-lost-after-lock-wait.md)
- [An escrow checkout with a subquery got 40001](bug-escrow-read-with-subquery-aborts.md)
- [An escrow read with an adaptive plan counted for all rows](bug-escrow-read-counts-for-unscanned-rows.md)
- [An escrow row that a cursor had not delivered counted as read](bug-escrow-reset-of-unfetched-row.md)
- [An escrow update of several rows aborted](bug-escrow-multi-row-update-aborts.md)
- [An escrow write after a computed key change overwrote sales](bug-escrow-sale-lost-after-computed-key-change.md)
- [An import left the sequences of a quoted dump at 1](bug-import-quoted-dump-leaves-sequence.md)
- [An index function changed the administrator's search path](bug-index-build-changes-search-path.md)
- [An index of 0.1.0 on AT TIME ZONE 'MSK' missed rows](bug-upgrade-invalidates-msk-index.md)
- [An index on a cast made its column NULL](bug-rows-index-on-identity-cast.md)
- [An index on text::interval missed rows](bug-interval-cast-counts-as-immutable.md)
- [An intermediate NULL in a new column stopped a subscriber](bug-migration-order-stops-subscriber.md)
- [An interrupted restore stops the majority](bug-interrupted-restore-stops-majority.md)
- [An offline backup to a full disk lacked commits](bug-offline-backup-on-full-disk-lacks-commits.md)
- [An operator ran before the condition that guards it](bug-operator-precedes-its-guard.md)
- [An outdated clean stop file loses a commit](bug-outdated-clean-stop-file-loses-commit.md)
- [An unprepared query failed beside ADD COLUMN](bug-unprepared-query-fails-beside-add-column.md)
- [An unreadable first sector is never repaired](bug-unreadable-first-sector-never-repaired.md)
- [An unreadable sector is never repaired](bug-unreadable-sector-never-repaired.md)
- [An update of no row before a lock wait was not certified](bug-empty-update-before-lock-is-not-certified.md)
- [An upgraded site aborted a replay that passed NULL to `set_config`](bug-upgrade-aborts-replay-with-null-set-config.md)
- [BETWEEN, IN, OFFSET, DISTINCT and MATERIALIZED evaluated other rows](bug-k15-volatile-evaluation-counts.md)
- [Beside a dropped table, a subscriber filled the wrong column](bug-unrelated-drop-fills-wrong-column.md)
- [Beside a dropped table, a subscriber stored the wrong enum label](bug-unrelated-drop-stores-wrong-label.md)
- [COMMIT on an expired snapshot reported an unknown outcome](bug-expired-snapshot-commit-reports-unknown-outcome.md)
- [COPY of a PostgreSQL dump removes a leading U+FEFF](bug-postgres-dump-loses-leading-bom.md)
- [CREATE INDEX was not online if Close preceded Sync](bug-close-before-sync-prevents-online-change.md)
- [CREATE TABLE with a key got 40001 beside other DDL](bug-create-table-with-key-is-not-repeated.md)
- [CURRENT_TIMESTAMP(0) in a RETURN body failed](bug-body-with-timestamp-precision-fails.md)
- [Certification scanned large rows again](bug-certification-of-large-rows-stalls-all-sites.md)
- [Chunks on links under 1 Mbit/s end leases](bug-k51-chunks-on-slow-links-end-leases.md)
- [Colliding array hashes exceeded the replay budget](bug-replay-hash-collisions.md)
- [Compression training exhausts the heap](bug-model-training-exhausts-heap.md)
- [Concurrent large transactions exhausted a small heap](bug-concurrent-large-transactions-exhaust-heap.md)
- [Concurrent reads of one large `jsonb` row exhausted the heap](bug-concurrent-jsonb-reads-exhaust-heap.md)
- [DDL at an upgraded site crashed the sites of 0.1.0](bug-upgrade-ddl-crashes-old-sites.md)
- [DECLARE WITH HOLD depended on how the request was split](bug-late-sync-refuses-hold-cursor.md)
- [DISTINCT over a deleting WITH query lost a row](bug-rows-distinct-over-deleting-with-query.md)
- [DROP CASCADE left a body that prevented a later rename](bug-cascade-leaves-body-that-blocks-rename.md)
- [DROP COLUMN ... CASCADE beside a type change dropped unrelated objects](bug-column-cascade-drops-unrelated-column.md)
- [DROP TABLE of a large table stalls write-behind](bug-drop-table-stalls-write-behind.md)
- [Damaged store metadata prevents every start](bug-damaged-store-metadata-blocks-start.md)
- [Debezium delivered NULL as 'NULL' or false](bug-debezium-replaces-null-values.md)
- [Debezium missed the deletions of a migration that rewrote the table](bug-debezium-misses-deletions-before-rewrite.md)
- [Debezium misses commits if it takes its snapshot with an existing slot](bug-debezium-snapshot-leaves-gap.md)
- [Deferred checks exhausted the heap](bug-deferred-checks-exhaust-heap.md)
- [Definitions of 0.2.0 were missing after a dump and restore](bug-upgraded-definitions-are-not-restored.md)
- [Deleting duplicates and adding a primary key deleted a subscriber's live row](bug-migration-delete-uses-new-key.md)
- [Django's widening migrations rewrote their table](bug-django-widening-rewrites-table.md)
- [Draws after ALTER SEQUENCE exhausted a small range](bug-altered-sequence-is-exhausted-early.md)
- [EXECUTE of a long text exhausted the heap](bug-dynamic-sql-exhausts-heap.md)
- [Equal expressions in another spelling were not recognized](bug-equal-expressions-are-not-recognized.md)
- [Equal unique values with different texts stopped a subscriber](bug-equal-values-with-other-texts-stop-subscriber.md)
- [Escrow reads were attributed to the wrong rows](bug-escrow-read-is-misattributed.md)
- [Escrow sales were lost under several search paths](bug-escrow-sale-lost-across-schemas.md)
- [FOR UPDATE with a fetch size returned deleted rows](bug-fetch-size-locks-changed-rows.md)
- [Floats had other digits than in PostgreSQL](bug-k12-float-digits.md)
- [Four more migrations stopped a subscriber with a duplicate key](bug-net-change-order-stops-subscriber.md)
- [Held results were sent before 40003, although replay replaced them](bug-unknown-outcome-returns-superseded-rows.md)
- [INSERT ... SELECT evaluated in the wrong order](bug-rows-insert-select-evaluation-order.md)
- [In strict mode, a conflict was reported as a cut-off site](bug-strict-mode-conflict-reports-cut-off.md)
- [Invalid times and intervals had a value](bug-k9-invalid-time-input-accepted.md)
- [Keys were processed before AFTER triggers of any name](bug-k16-foreign-keys-precede-triggers.md)
- [LOCK TABLE let a migration run twice](bug-lock-table-excludes-nothing.md)
- [LOCK TABLE prevented the retry of an autocommit statement](bug-lock-table-prevents-retry.md)
- [Lasting write errors end the process](bug-write-errors-end-the-process.md)
- [Later DDL changed the old row of a published change](bug-later-ddl-changes-old-row.md)
- [Lock waiters took all workers](bug-lock-waiters-block-unlock.md)
- [Lost payloads are fetched too slowly from distant peers](bug-lost-payloads-are-fetched-slowly.md)
- [Many TRUNCATEs in one transaction stalled all sites](bug-many-truncates-stall-all-sites.md)
- [Many consumers of one large row exhausted the heap](bug-consumers-of-large-rows-crash-site.md)
- [Many large rows on slow links end leases](bug-large-rows-on-slow-links-end-leases.md)
- [Many old snapshots beside large commits exhausted a small heap](bug-old-snapshots-exhaust-heap.md)
- [Mixed releases decided one replay differently](bug-mixed-releases-replay-diverges.md)
- [Moved data directories stop the cluster](bug-k45-moved-directories-stop-the-cluster.md)
- [NULLIF of two types no longer matched its index](bug-nullif-misses-its-index.md)
- [NULLIF returned the type of its second argument](bug-nullif-widens-type.md)
- [Net changes stopped a subscriber with a partial or expression index](bug-altered-table-order-stops-subscriber.md)
- [ON CONFLICT updated a row that its own trigger had changed](bug-k13-upsert-updates-row-of-own-trigger.md)
- [Object names in literals lost a table or a view in a restore](bug-object-literal-is-not-restored.md)
- [Omitting a generated key column stopped every subscriber](bug-omitted-generated-key-stops-subscriber.md)
- [On slightly slow links, clients queue and nothing is refused](bug-k49-late-refusals-on-slow-links.md)
- [One client could use up the advisory locks or the pending logins](bug-k34-shared-limits-lock-others-out.md)
- [One conflict halted a cluster that was restored from a backup of 0.1.0](bug-restored-old-backup-halts-sites.md)
- [One fast clock ended a point-in-time restore early](bug-k7-fast-clock-ends-restore-early.md)
- [One large row stops a replica behind a slow link](bug-large-row-stops-replica.md)
- [One session's search path changed the column names of others](bug-shared-plan-mislabels-columns.md)
- [One site with capped links delays the others](bug-k50-one-capped-site-slows-others.md)
- [One site's full disk refuses the updates of its replicas](bug-full-upstream-refuses-replica-updates.md)
- [One stalled upload blocked all large messages](bug-stalled-upload-blocks-large-messages.md)
- [One transaction sent an enum label under both of its names](bug-label-sent-under-both-names.md)
- [Open cursors stopped the apply thread for 20 s](bug-open-cursors-stall-apply-thread.md)
- [Open read-only transactions beside large commits crashed a majority](bug-open-snapshots-crash-majority.md)
- [PREPARE and Parse checked table privileges](bug-prepare-checks-privileges.md)
- [Parse alone started the idle transaction timeout](bug-prepare-starts-idle-transaction-timeout.md)
- [Pauses at three quarters of the capacity count as overload](bug-k81-pauses-count-as-overload.md)
- [PostgreSQL did not restore a table with uuid_generate_v4()](bug-dump-needs-uuid-extension.md)
- [Prepared statements on a view exhausted the heap](bug-prepared-view-statements-exhaust-heap.md)
- [RELEASE kept a savepoint's read-only mode](bug-release-savepoint-ends-read-only.md)
- [RENAME COLUMN changed the rows of a view](bug-rows-view-rebinds-after-rename.md)
- [RENAME VALUE left an index stale](bug-rows-enum-text-index-after-rename.md)
- [RETURN NEXT of a null row gave NULL](bug-rows-return-next-null-row.md)
- [RETURN QUERY rounded values](bug-k14-return-query-rounds-values.md)
- [RETURNING saw the side effects of later rows](bug-returning-sees-last-sequence-value.md)
- [ROLLBACK TO was refused after a change of the request id or read mode](bug-rollback-to-savepoint-refused.md)
- [ROW_COUNT was wrong](bug-rows-row-count-diagnostic.md)
- [Reads miss own commits after a machine's suspension](bug-own-commit-missing-after-suspension.md)
- [Reads miss own commits after two processes shared a replica id](bug-replica-takeover-misses-own-commit.md)
- [Reads miss own commits at a site with a lost site's id](bug-readded-site-misses-own-commit.md)
- [Renaming a publication dropped the unsent changes](bug-publication-rename-skips-changes.md)
- [Renaming a table or constraint broke a body that names it](bug-table-rename-breaks-body-with-qualified-target.md)
- [Renaming or dropping a role orphaned its request ids](bug-request-id-after-role-rename.md)
- [Replay of SKIP LOCKED ignored claims](bug-skip-locked-replay-ignores-claims.md)
- [Retaking a lost transaction lock succeeded](bug-lost-transaction-lock-is-retaken.md)
- [Rows of 400 KB starved a large transaction at their site](bug-medium-rows-starve-large-transaction.md)
- [SET (a, b) = (SELECT ...) ran its subquery for each column](bug-rows-multiple-column-assignment-repeats-subquery.md)
- [SET ROLE missed the client's own commit](bug-set-role-misses-own-commit.md)
- [SET ROLE outlived the revocation of the membership](bug-set-role-outlives-revocation.md)
- [Sequences repeated values around setval and undone DDL](bug-sequence-anomalies.md)
- [Session and slot functions ignored SECURITY DEFINER](bug-site-functions-ignore-function-owner.md)
- [Shifted unique values stopped a subscriber if their type changed too](bug-swap-with-type-change-stops-subscriber.md)
- [Some statements lacked PostgreSQL's privilege checks](bug-missing-privilege-checks.md)
- [Statements queued for workers without a bound](bug-k44-statements-queue-for-workers.md)
- [TABLE in a RETURN body blocked migrations](bug-table-command-in-body-blocks-migrations.md)
- [The LIMIT of a locking cursor counts skipped rows](bug-locking-cursor-limit-counts-changed-rows.md)
- [The backup in data/discarded lacked the last lost commits](bug-discarded-backup-lacks-last-commits.md)
- [The backup of a crashed site lacked acknowledged commits](bug-offline-backup-lacks-commits.md)
- [The backup of a crashed site was refused as damaged](bug-offline-backup-fails-after-crash.md)
- [The catalog had no limit](bug-large-catalog-halts-all-sites.md)
- [The catalogs listed a constraint whose online change then failed](bug-catalogs-list-unfinished-constraint.md)
- [The change stream skipped new commits after recover-majority](bug-recover-majority-skips-new-commits.md)
- [The changelog's index repair did nothing](bug-documented-index-repair-does-nothing.md)
- [The copy that replaced a damaged store destroyed a longer log](bug-damage-quarantine-drops-log.md)
- [The final publication filtered a transaction's earlier changes](bug-final-publication-filters-earlier-changes.md)
- [The first site of a grown cluster exits on a damaged store](bug-grown-cluster-first-site-exits.md)
- [The first slot copied a large enum for each published table](bug-slot-creation-with-large-enum-halts-all-sites.md)
- [The idle timeout ended a client that was reading](bug-idle-timeout-ends-reading-client.md)
- [The last site quarantines the only copy](bug-last-site-quarantines-only-copy.md)
- [The plan cache exhausted the heap](bug-plan-cache-exhausts-heap.md)
- [The previous definitions of a transaction exhausted a sender's heap](bug-previous-definitions-exhaust-heap.md)
- [The stream omitted the changes of a table that their transaction drops](bug-dropped-table-omits-earlier-changes.md)
- [The upgrade from 0.1.0 forgot request ids and locks](bug-upgrade-forgets-ids-and-locks.md)
- [The upload timer retains a closed session](bug-upload-timer-retains-closed-session.md)
- [The wait for absent voters ends beside a connected holder](bug-wait-ends-beside-connected-holder.md)
- [Three invalid statements gave a misleading result](bug-k10-invalid-statements-accepted.md)
- [Transactions of 240 MB ended the leases](bug-concurrent-large-transactions-stall-sales.md)
- [Transient read errors quarantine all stores](bug-transient-read-errors-quarantine-all-sites.md)
- [Two archives did not fill each other's damage](bug-archives-do-not-fill-each-other.md)
- [Two corrections changed the results of functions that an index had stored](bug-corrected-function-outdates-its-index.md)
- [Two kinds of read under a lock were not compared](bug-lock-holder-reads-outdated-row.md)
- [Two volatile keys of equal text got one value](bug-equal-volatile-group-keys-are-merged.md)
- [USING could not read a column that its statement drops](bug-error-alter-table-subcommand-order.md)
- [Undoing ALTER SEQUENCE ... CACHE took values back](bug-sequence-repeats-after-undone-alter.md)
- [Undone escrow writes made a commit exceed the payload limit](bug-escrow-capture-exceeds-payload-limit.md)
- [Unique arrays with similar texts stopped a subscriber](bug-similar-arrays-stop-subscriber.md)
- [Unrelated DDL aborted a catalog reader after a locking portal](bug-locking-portal-prevents-reexecution.md)
- [Unrelated DDL aborted the commit of Flyway's history row](bug-schema-change-overtakes-history-row.md)
- [Widening a column left an expression index stale](bug-rows-expression-index-after-widening.md)
- [Widening a numeric primary key made every key NULL](bug-rows-numeric-primary-key-widened.md)
- [`'now'` in a parameter or a COPY field was the wall clock](bug-now-input-is-wall-clock.md)
- [`RETURNING *` returned values under the wrong names](bug-prepared-query-swaps-columns.md)
- [`a[1:2][1]` was an element of the slice](bug-k16-subscript-after-slice.md)
- [`keep-store` does not start the site](bug-keep-store-does-not-start-site.md)
- [`now()` was not the time of BEGIN](bug-now-is-time-of-begin.md)
- [`ordo cluster restart` failed while the killed site was still exiting](bug-cluster-restart-races-exiting-site.md)
- [`pg_dump` failed in every archive format](bug-pg-dump-archive-formats-fail.md)
- [`pg_restore --jobs 8` lost triggers](bug-parallel-restore-loses-triggers.md)
- [`pg_restore --jobs` can fail to create indexes and constraints](bug-parallel-restore-omits-indexes.md)
- [`pg_restore --jobs` left large tables empty](bug-parallel-restore-leaves-table-empty.md)
- [`pg_restore --jobs` left tables empty beside the DDL of other jobs](bug-parallel-restore-fails-beside-other-jobs.md)
- [`pg_restore --jobs` left tables out of their publication](bug-parallel-restore-omits-published-tables.md)
- [`pg_restore --jobs` lost GRANTs and REVOKEs](bug-parallel-restore-loses-privileges.md)
- [`recover-majority` takes sites for lost that answer with an error](bug-full-sites-are-taken-for-lost.md)
- [`regtype` does not resolve an array type's name](bug-array-type-name-is-not-resolved.md)
- [`set_config('ordo.client_id', ...)` in a block lost read-your-writes](bug-client-id-set-config-misses-own-commit.md)
- [`set_config` with NULL kept the setting](bug-set-config-null-keeps-request-id.md)
- [asyncpg's `fetchval()` aborted on a hot row](bug-fetchval-aborts-on-hot-row.md)
- [currval followed the aborted attempt of a restarted statement](bug-currval-follows-aborted-attempt.md)
- [date('literal') gave the day in the session's time zone](bug-date-of-literal-depends-on-time-zone.md)
- [date(ts) was another expression than ts::date](bug-date-call-differs-from-cast.md)
- [engine.skip_seqno could discard a commit after a power loss](bug-skip-after-power-loss-discards-commit.md)
- [engine.skip_seqno could not pass two failing entries](bug-second-skip-undoes-first.md)
- [engine.skip_seqno discarded an acknowledged commit](bug-skip-discards-acknowledged-entry.md)
- [fetchval of one locked row with a side effect got 40001](bug-locking-fetchval-aborts-on-hot-row.md)
- [keep-store started a site without its last commits](bug-kept-store-lacks-last-commits.md)
- [lastval went back after a replay](bug-lastval-goes-back-after-replay.md)
- [nextval decreased after an undone ALTER SEQUENCE](bug-sequence-decreases-after-undone-alter.md)
- [nextval got 40001 beside range reservations](bug-nextval-fails-beside-setval.md)
- [nextval repeated values after ALTER SEQUENCE](bug-altered-sequence-repeats-values.md)
- [ordo import ignored --date-order in the schema](bug-import-ignores-date-order-in-schema.md)
- [ordo import refused schemas that name session functions](bug-import-refuses-session-functions.md)
- [ordo_backup on a full disk failed with XX000](bug-backup-on-full-disk-is-internal-error.md)
- [pg_dump cut a `bpchar` default to one character](bug-dump-truncates-bpchar-default.md)
- [pg_dump left three more kinds of name unqualified](bug-dump-leaves-names-unqualified.md)
- [pg_dump omitted the stored values under SET EXPRESSION ... NOT VALID](bug-dump-loses-values-under-unvalidated-expression.md)
- [pg_restore --jobs left tables of 20 MB empty](bug-parallel-restore-exceeds-session-memory.md)
- [pgjdbc's CallableStatement failed with an OUT parameter](bug-callable-statement-fails.md)
- [pgjdbc's own retry lost the request id](bug-request-id-lost-in-driver-retry.md)
- [recover-majority at two survivors at once split them](bug-concurrent-recover-majority-splits-survivors.md)
- [regprocedure printed record for a row type, and a dump lost a view](bug-regprocedure-prints-record-for-row-type.md)
- [reset-password reported success and changed nothing](bug-reset-password-on-replica.md)
- [search_path did not skip a schema without USAGE](bug-search-path-does-not-skip-unusable-schema.md)
- [to_char printed a wrong year for Y,YYY](bug-to-char-year-with-comma.md)
