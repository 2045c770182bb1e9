# Bugs

## Open

- [`FOR UPDATE` does not exclude on a table with an escrow column](escrow-row-has-two-holders.md)
- [A "char" that is not ASCII becomes empty](non-ascii-char-becomes-empty.md)
- [A bridge that has just restarted stalls the sites behind it](restarted-bridge.md)
- [A caller's trigger in a nested cascade changed search_path unseen](nested-action-changes-guarded-path.md)
- [A cast of a float to text ignores extra_float_digits](float-cast-ignores-extra-float-digits.md)
- [A cast to `char(n)[]` ended a site, and in a build all sites](padded-array-cast-crashes-sites.md)
- [A change of an enum or a role aborts transactions that do not use it](enum-or-role-change-aborts-unrelated-transactions.md)
- [A computed pattern keeps a migration from committing](costly-pattern-keeps-migration-from-committing.md)
- [A constant that a routine turns into a password is stored](constant-for-a-password-is-stored.md)
- [A contended `setval` gets its answer after a minute](contended-setval-answers-late.md)
- [A former owner's grants and a captured call survive an upgrade from 0.2.0](damage-of-release-0-2-0-survives-upgrade.md)
- [A holder that idles or is cut off loses its row locks](idle-holder-loses-row-locks.md)
- [A long query builds a hash table that does not pay](long-query-builds-costly-hash-table.md)
- [A new column that depends on a subscriber's settings did not stop the stream](subscriber-settings-change-new-column.md)
- [A new job aborts a worker whose SKIP LOCKED batch is short](new-job-aborts-short-batch.md)
- [A partition with an unrelated owner made each dump fail, and a restore omit its indexes](unrelated-owners-block-dump.md)
- [A relative update aborts if it calls a function outside the replayable subset](relative-update-outside-replay-aborts.md)
- [A relative update fails beside a row lock](relative-update-fails-beside-row-lock.md)
- [A replica that copies from a site of 0.4.0 keeps a needless backup](replica-keeps-store-beside-earlier-donor.md)
- [A restart beside an absent voter stops commits for 10 s](restart-beside-absent-voter-stalls-commits.md)
- [A restarted site answers late after it reports ready](restarted-site-loses-lease.md)
- [A restore omits a view that groups by the primary key of a partitioned table](restore-omits-view-grouped-by-partitioned-key.md)
- [A restored index used the built-in `unaccent` in place of the user's](restored-index-uses-builtin-function.md)
- [A restored memory snapshot of a stopped site skips the wait for absent voters](memory-snapshot-skips-the-wait.md)
- [A sale that yields to a short batch aborts its competitors, or fails itself](yielding-sale-aborts-competitors.md)
- [A site that has missed a build serves nobody until it has computed it](absent-site-computes-build-before-serving.md)
- [A site with slow fsyncs lost its lease when another site was added](added-site-stalls-site-with-slow-disk.md)
- [A tenant whose role is read from a table gets OD001 for another's commit](late-role-gets-other-tenants-outcome.md)
- [A text request id commits again after its retention](expired-request-id-commits-again.md)
- [A trigger from a dump or an earlier release has no author](restored-trigger-has-no-author.md)
- [A view of 0.3.0 has lost the table of a star](earlier-view-loses-star-qualifier.md)
- [After a burst, one or two sites refuse all of its excess](few-sites-refuse-a-burst.md)
- [After a failover, a client's first commit waits for the full lease of its dead site](failover-waits-for-full-lease.md)
- [An outdated unique index stalls the writers of a large table](outdated-unique-index-stalls-writers.md)
- [An overload makes sites fall behind, and one ended its sessions](overload-ends-sessions-of-lagging-site.md)
- [An unstaged large commit delays others](unstaged-large-commit-delays-others.md)
- [Behind PgBouncer, a pgjdbc client inherits another client's DMY](pooled-client-inherits-day-first-order.md)
- [Beyond the cores' capacity, a sales opening times out in the clients' pools](sales-opening-queues-in-pools.md)
- [Debezium's incremental snapshot fails on a hot row](debezium-incremental-snapshot-is-empty.md)
- [Loading a table and attaching it to a published parent gets 54000](load-and-attach-is-refused-beside-slot.md)
- [One large message on slow links ends leases](large-message-on-slow-links-ends-leases.md)
- [One old call, long or cheap, disabled the limit for a later burst](old-call-disables-costly-update-limit.md)
- [The finalization changed a call in a partition key](finalization-changes-call-in-partition-key.md)
- [The finalization from 0.3.0 stops all commits on a large schema](finalization-stalls-large-schema.md)
- [The first queue after a deep fall of the bandwidth outlasts the deadline](deep-link-cap-outlasts-the-deadline.md)
- [The key of a current site or replica is trusted fully](members-key-is-trusted-fully.md)
- [The retry of a transaction with two roles gets 42501 instead of OD001](retry-with-two-roles-gets-42501.md)
- [The routes of a long chain form slowly](long-chain-forms-slowly.md)
- [to_char of a float has other digits than in PostgreSQL](to-char-of-float-has-other-digits.md)
- [Two kinds of view do not restore from a dump](printed-view-is-refused.md)
- [Under a path with a namesake, a cascade takes quadratic time in the tables with triggers](cascade-traversal-is-quadratic.md)
- [Under an overload, updates of several tenths of a second are answered after more than 3 s](long-costly-updates-answer-late.md)
- [Without a majority, a backup needs an option, and a scheduled one fails](backup-without-majority-needs-option.md)

## Stated limits

[The promises](../../docs/promises.md#limits) describe each precisely.

- [`recover-majority` gives up the commits that the survivor lacks](forced-recovery-gives-up-commits.md)
- [A cut-off site serves unmarked reads during its lease](lease-outlives-partition.md)
- [A directory of `ordo init` that is used again can start a second history](reused-founding-directory-loses-commits.md)
- [A disk that reports an fsync which it has not done can lose a commit](false-fsync-loses-commit.md)
- [A forced recovery beside a live majority splits the cluster](forced-recovery-splits-cluster.md)
- [A generated key column stops a subscriber](generated-key-stops-subscriber.md)
- [A range reservation in two statements repeats values](two-statement-reservation-repeats-values.md)
- [A rollback without a witness loses a commit](rollback-without-witness-loses-commit.md)
- [A row that changes in memory is served](memory-error-changes-row.md)
- [A site that runs on two copies of its disk can form two histories](cloned-site-forms-two-histories.md)
- [Confirmed transactions are sent again after a failure](change-stream-repeats-confirmed.md)
- [The same error at a majority outvotes the correct site](same-error-at-majority-outvotes-correct-site.md)

## In other software

- [Some Node.js drivers hide an error at COMMIT](drivers-hide-commit-error.md)

## Fixed

- [%ROWTYPE kept the old columns](rows-rowtype-after-alter-table-in-block.md)
- [(alias).column ignored column aliases](aliased-field-is-not-found.md)
- [`'now'` in a parameter or a COPY field was the wall clock](now-input-is-wall-clock.md)
- [`a[1:2][1]` was an element of the slice](subscript-after-slice.md)
- [`keep-store` does not start the site](keep-store-does-not-start-site.md)
- [`lock_timeout` counted a routine's run time](lock-timeout-counts-run-time.md)
- [`now()` was not the time of BEGIN](now-is-time-of-begin.md)
- [`ordo cluster restart` failed while the killed site was still exiting](cluster-restart-races-exiting-site.md)
- [`ordo cluster restart` fails if the killed site's main thread exits last](restart-races-last-main-thread.md)
- [`ordo cluster start` missed sites whose status port has TLS](cluster-start-ignores-https-admin-port.md)
- [`pg_dump` failed in every archive format](pg-dump-archive-formats-fail.md)
- [`pg_restore --jobs 8` lost triggers](parallel-restore-loses-triggers.md)
- [`pg_restore --jobs` can fail to create indexes and constraints](parallel-restore-omits-indexes.md)
- [`pg_restore --jobs` left large tables empty](parallel-restore-leaves-table-empty.md)
- [`pg_restore --jobs` left tables empty beside the DDL of other jobs](parallel-restore-fails-beside-other-jobs.md)
- [`pg_restore --jobs` left tables out of their publication](parallel-restore-omits-published-tables.md)
- [`pg_restore --jobs` lost GRANTs and REVOKEs](parallel-restore-loses-privileges.md)
- [`recover-majority` takes sites for lost that answer with an error](full-sites-are-taken-for-lost.md)
- [`regtype` does not resolve an array type's name](array-type-name-is-not-resolved.md)
- [`RETURNING *` returned values under the wrong names](prepared-query-swaps-columns.md)
- [`set_config('ordo.client_id', ...)` in a block lost read-your-writes](client-id-set-config-misses-own-commit.md)
- [`set_config` with NULL kept the setting](set-config-null-keeps-request-id.md)
- [`SKIP LOCKED` on a partitioned table got XX000 in a routine](partitioned-claim-fails-internally.md)
- [A %ROWTYPE variable lost fields after DDL](rowtype-variable-loses-fields.md)
- [A `jsonb` index made its table unwritable at sites of 0.1.0](upgrade-jsonb-key-blocks-old-sites.md)
- [A `RETURN` or `BEGIN ATOMIC` body kept a schema's former name](schema-rename-breaks-return-body.md)
- [A backfill beside another new column and a row lock ended every site](backfill-of-locked-row-halts-all-sites.md)
- [A backup after a second forced recovery was not rolled forward from a shared archive](backup-after-second-forced-recovery.md)
- [A backup of a site with a slow clock was accepted for an earlier target](slow-clock-backup-hides-earlier-target.md)
- [A backup of a site without rows verified](backup-of-empty-site-verifies.md)
- [A backup volume that hung in fsync blocked a cancellation, a stop and a rejoin](interrupt-waits-for-hung-backup-volume.md)
- [A backward clock step stops the cluster](backward-clock-step-stops-cluster.md)
- [A batch of updates with long IN lists never committed](filtered-updates-never-commit.md)
- [A BEGIN ATOMIC body assigned the wrong column after a rename](body-assigns-wrong-column-after-rename.md)
- [A BEGIN ATOMIC body of an earlier release follows its caller's search path](earlier-body-is-captured.md)
- [A block committed with an outdated enum label or row type](catalog-use-escapes-certification.md)
- [A block committed with an outdated row type of a function's signature](signature-row-type-escapes-certification.md)
- [A block committed with the outdated definition of a table that it had not read](unread-table-escapes-certification.md)
- [A blocked log dropped the lines of the audit log](blocked-log-drops-audit-lines.md)
- [A bound FOR UPDATE portal returned deleted rows](bound-portal-locks-deleted-rows.md)
- [A bound locking portal with LIMIT returned too few rows](bound-portal-with-limit-returns-too-few-rows.md)
- [A bound portal made an update of a hot row abort](bound-portal-aborts-hot-update.md)
- [A bridge that forms or heals stalls commits](bridge-forms-and-heals.md)
- [A build wrote through the disk's reserve](build-consumes-disk-reserve.md)
- [A CALL that commits depended on how TCP split its messages](committing-call-fails-if-sync-is-late.md)
- [A CALL that wrote nothing committed the request id](request-id-taken-by-read-only-call.md)
- [A call that wrote nothing in its replay committed the request id](request-id-taken-by-replayed-call.md)
- [A call that wrote only in replay committed without its request id](request-id-omitted-from-replayed-call.md)
- [A cap of all links in two steps ends leases](link-cap-in-two-steps.md)
- [A capitalized CSV header in another order swapped columns](import-swaps-columns-under-capitalized-header.md)
- [A cascade ran as its caller although its trigger function had its own search_path](own-search-path-demotes-cascade.md)
- [A cascade ran without a search path](error-cascade-runs-without-search-path.md)
- [A cast to regclass found the index of an unfinished schema change](regclass-cast-finds-unfinished-index.md)
- [A chained replica drops open requests](chained-replica-drops-requests.md)
- [A change of partitions passes LOCK TABLE](partition-ddl-passes-table-lock.md)
- [A change of the idle timeout after a lock was ignored](raised-idle-timeout-is-ignored.md)
- [A change of to_char outdated indexes of 0.2.0](upgrade-outdates-to-char-index.md)
- [A changed generated column did not stop the stream](generated-column-change-does-not-stop.md)
- [A CHECK on a whole row made pg_dump fail](whole-row-check-breaks-pg-dump.md)
- [A check that calls an earlier RETURN body left its restored table empty](earlier-return-body-loses-restored-rows.md)
- [A CHECK with a pattern in an array never committed beside many updates](pattern-in-array-exceeds-commit-work.md)
- [A clean shutdown stalled a pipelining client](shutdown-stalls-pipelined-client.md)
- [A client that disconnected during a lock wait kept its other locks](disconnected-waiter-keeps-locks.md)
- [A client with many sessions can use up the advisory locks](many-sessions-use-up-advisory-locks.md)
- [A clock that leads by under 0.4 s made a restore omit commits](slightly-fast-clock-shortens-restore.md)
- [A column merged by USING lost its scale](using-column-loses-scale.md)
- [A COMMIT in a called procedure ended its caller's loop](nested-commit-ends-outer-loop.md)
- [A COMMIT that was refused for lack of workers left its block open](refused-commit-leaves-transaction-open.md)
- [A committed transaction was answered with 53200](committed-transaction-reports-53200.md)
- [A committed update answered XX000](committed-update-reports-enum-error.md)
- [A computed name hides a substituted table from the guard of referential actions](computed-name-hides-substituted-table.md)
- [A condition with side effects ran for rows that a comparison rejects](volatile-condition-runs-for-rejected-rows.md)
- [A constant setval after a draw repeated that value](setval-after-insert-repeats-value.md)
- [A constant setval after an insertion is ignored, or repeats a value](restarted-setval-is-wrong.md)
- [A constraint error in a referential action showed a hidden row](referential-action-error-shows-hidden-row.md)
- [A consumer that starts at a failing site gets 40003](consumer-start-reports-unknown-outcome.md)
- [A COPY beside DDL lost rows, and broke indexes and constraints](copy-uses-stale-schema.md)
- [A COPY's notices had no limit](copy-notices-are-unbounded.md)
- [A COPY's trigger events exhausted the heap](copy-trigger-events-exhaust-heap.md)
- [A correlated subquery ran its volatile filter twice](volatile-filter-runs-twice.md)
- [A correlated subquery repeated its random choice](correlated-random-choice-repeats.md)
- [A count after SKIP LOCKED on the same range ignored deletions](skip-locked-drops-equal-range-read.md)
- [A crash after the discard of a fork's log skipped the quarantine](fork-crash-skips-quarantine.md)
- [A crashed replica's backup lacked commits after one more start](restarted-replica-backup-lacks-commits.md)
- [A cursor lost rows under a locking WITH query](locked-with-query-loses-cursor-rows.md)
- [A cursor omitted rows after a failed FETCH](cursor-skips-rows-after-failed-fetch.md)
- [A cursor on a locking view returned rows that its transaction had deleted](cursor-on-locking-view-returns-changed-rows.md)
- [A cursor returned changed rows of a locking subquery in a join](joined-locking-subquery-returns-changed-rows.md)
- [A cursor WITH HOLD followed later settings](hold-cursor-keeps-settings.md)
- [A cursor WITH HOLD returned later values of currval and lastval](hold-cursor-reads-later-currval.md)
- [A cut-off site answered `SHOW ordo.seqno` unmarked](show-seqno-unmarked-at-cut-off-site.md)
- [A damaged block at start-up causes a crash loop](damaged-block-crash-loop.md)
- [A damaged store that could not be described blocked every start](discarded-store-blocks-start.md)
- [A data-only dump under SET EXPRESSION ... NOT VALID did not restore](dump-of-unvalidated-expression-is-not-restored.md)
- [A data-only dump with --inserts did not restore under SET EXPRESSION ... NOT VALID](data-only-inserts-are-not-restored.md)
- [A dead site keeps an advisory lock](dead-site-keeps-advisory-lock.md)
- [A dead site kept its row locks while another clock was slow](dead-site-keeps-row-locks-beside-slow-clock.md)
- [A deferred NOT VALID key fails on an older orphan](deferred-not-valid-key-fails-on-orphan.md)
- [A DELETE before a TRUNCATE stopped a subscriber](truncate-after-delete-stops-subscriber.md)
- [A DELETE beside REPLICA IDENTITY FULL exhausted every heap](published-delete-crashes-all-sites.md)
- [A discarded re-execution failed its transaction, sent notices and moved `currval`](discarded-reexecution-leaves-traces.md)
- [A division ran before the condition that guards it](division-precedes-its-guard.md)
- [A dropped table sends an enum label under its former name](dropped-table-mixes-labels.md)
- [A dump and its restore removed a leading U+FEFF](dump-round-trip-strips-bom.md)
- [A dump cut a `char(n)` default to one character](dump-truncates-char-default.md)
- [A dump had the constraints of an unfinished schema change](dump-has-pending-constraints.md)
- [A dump restored with a partition detached](dump-detaches-partition.md)
- [A duplicate regclass key beside CREATE UNIQUE INDEX ended every site](build-error-with-regclass-key-halts-cluster.md)
- [A failed autocommit statement returned its rows if Close preceded Sync](failed-commit-returns-rows-before-close.md)
- [A failed first statement under a savepoint was not certified](failed-first-statement-escapes-certification.md)
- [A failed fsync damaged the archive](failed-fsync-damages-archive.md)
- [A fast clock stops a stamper](fast-clock-stops-stamper.md)
- [A filtered DELETE on partitions, or under a policy with a setting, conflicted with the rows that it rejects](filtered-scan-conflicts-with-rejected-rows.md)
- [A flipped bit in a cache, a Bloom filter or a memtable gave wrong rows](flipped-bit-in-cache-is-served.md)
- [A flush on a slow disk could fail the store](flush-during-write-stop-fails-store.md)
- [A Flyway instance that has waited for its lock applies a migration twice](flyway-applies-migration-twice.md)
- [A forced recovery at a standby left two voters in its region](forced-recovery-at-standby-adds-voter.md)
- [A forced view at the start of an archive file blocked every restore](forced-view-at-segment-start.md)
- [A foreign key to a partitioned table committed with an orphan](foreign-key-to-changed-partitions-commits-orphan.md)
- [A foreign key to a unique key of the same migration committed with orphans](foreign-key-to-new-key-commits-orphan.md)
- [A foreign key value of 70,000 bytes in a build ended a site at each start](long-reference-in-build-ends-late-site.md)
- [A former only voter deposes the majority](reverted-sole-voter-deposes-majority.md)
- [A former owner kept its privileges](former-owner-keeps-privileges.md)
- [A former serial column repeated its identity values after a restore](identity-after-serial-restarts-after-restore.md)
- [A forwarded cancel request arrived late, and canceled the next statement](late-cancel-ends-next-statement.md)
- [A function captured a call in a stored definition](replaced-function-captures-stored-call.md)
- [A function with an empty search path stored any value in a generated column](hardened-function-stores-generated-value.md)
- [A function's result was exempt like an escrow column](function-result-escapes-certification.md)
- [A function's whole row showed its column aliases](whole-row-of-function-shows-aliases.md)
- [A generated request id of a sold-out sale resolved as committed](sold-out-resolves-as-committed.md)
- [A hung backup volume ignored cancellation and delayed a stop by 31 s](hung-backup-volume-blocks-statement.md)
- [A joined volatile subquery ran for each row](rows-random-window-recomputed-in-join.md)
- [A joiner could apply an entry that the sites had skipped](joiner-applies-skipped-entry.md)
- [A kill during a log write stops a bare majority for 60 s](kill-during-log-write-stops-majority.md)
- [A kill while the saved log was applied left out its commits](kill-abandons-saved-log.md)
- [A large COPY after TRUNCATE conflicted with a connected consumer](copy-after-truncate-conflicts-with-consumer.md)
- [A large COPY after TRUNCATE repeated a part 500 times beside a table lock](copy-after-truncate-spins-on-table-lock.md)
- [A large COPY is not staged if Sync arrives late](late-sync-prevents-staged-copy.md)
- [A large deferred check never committed](deferred-foreign-key-never-commits.md)
- [A large DELETE was refused on a nearly full disk](large-delete-fails-on-nearly-full-disk.md)
- [A large statement ran out of memory if a STABLE function in a constraint read its table](statement-snapshot-cannot-spill.md)
- [A large transaction delayed others while a change stream was captured](large-transaction-delays-others.md)
- [A later checkpoint destroyed the untrimmed log of a damaged store](later-checkpoint-drops-untrimmed-log.md)
- [A later routine took the call of a body that an index used](later-routine-outdates-index.md)
- [A literal before BETWEEN lost its time of day](rows-string-literal-compared-with-two-types.md)
- [A load beside locked exclusion keys stalls every site](locked-exclusion-keys-stall-all-sites.md)
- [A lock before the first read got 40001 after a migration](lock-taken-first-gets-40001.md)
- [A lock during a scan missed the previous holder's writes](advisory-lock-in-scan-reads-old-row.md)
- [A lock in a transaction with DDL gets 40001 after unrelated DDL](lock-of-migration-fails-beside-unrelated-ddl.md)
- [A lock moved the snapshot past DDL on a joined table](lock-moves-snapshot-past-joined-table.md)
- [A lock moved the snapshot under a candidate of SKIP LOCKED](skip-locked-with-advisory-lock-loses-update.md)
- [A lock moved the snapshot without a check](advisory-lock-moves-snapshot-unchecked.md)
- [A lock on all rows of a table refused a spilled INSERT](table-lock-refuses-spilled-insert.md)
- [A lock without a wait missed the previous holder's writes](lock-holder-misses-predecessor.md)
- [A locking clause after a rewrite returns the row as it was before its previous holder](lock-after-rewrite-returns-outdated-row.md)
- [A locking cursor on an ordered view returned deleted rows](locking-cursor-on-ordered-view.md)
- [A locking cursor silently ends after its transaction has rewritten the table](locking-cursor-ends-after-rewrite.md)
- [A locking cursor's hidden column captured ORDER BY](hidden-column-captures-order-by.md)
- [A locking portal with side effects returns changed rows](locking-portal-with-side-effects-returns-changed-rows.md)
- [A locking query with more rows than its fetch size was not replayed](fetchval-with-inner-lock-is-not-replayed.md)
- [A log repair multiplied its requests](log-repair-multiplies-requests.md)
- [A log repair on a slow link never makes progress](log-repair-silences-its-source.md)
- [A login missed a role's latest settings](login-misses-own-role-default.md)
- [A long link made a point-in-time restore end late](long-link-extends-restore.md)
- [A loop of SKIP LOCKED claims got 53000 at an idle site](skip-locked-loop-reports-overload.md)
- [A MAXVALUE below a reserved block is refused](maxvalue-below-reserved-block-is-refused.md)
- [A migration can need an intermediate schema at a subscriber](migration-needs-intermediate-schema.md)
- [A migration in a DO block omitted unrelated reads under load](do-block-migration-under-load-loses-updates.md)
- [A migration in a DO block omitted unrelated reads](do-block-migration-loses-update.md)
- [A migration of 60 tables never committed](migration-of-many-tables-never-commits.md)
- [A migration that added and filled two columns stopped a subscriber](backfill-migration-stops-subscriber.md)
- [A migration that dropped or replaced a unique index stopped a subscriber](replaced-index-stops-subscriber.md)
- [A migration that exceeded a member's heap ended it at each start](migration-exhausts-small-replica.md)
- [A migration that rewrote and indexed a small table never committed beside a writer](small-table-migration-aborts-beside-writer.md)
- [A migration was sent with a mixture of schemas that stopped every subscriber](former-name-mixes-stream-schemas.md)
- [A migration whose site pauses gets an error about an advisory lock](lost-table-lock-names-advisory-lock.md)
- [A migration with a new owner or schema failed internally](migration-with-new-owner-fails.md)
- [A migration's unreplayable expression conflicts with every writer](migration-check-aborts-beside-writer.md)
- [A moving window frame kept the memory charge of each discarded state](moving-frame-keeps-memory-charges.md)
- [A name in a parameter escapes certification before the first write](name-parameter-escapes-certification.md)
- [A name that was received as a regclass value was not certified](received-object-name-is-not-certified.md)
- [A new built-in function captured a call in an indexed routine](new-builtin-captures-indexed-call.md)
- [A new CHECK with a cast to interval accepted a violating concurrent row](new-check-uses-other-interval-style.md)
- [A new column captured a BEGIN ATOMIC body's parameter](new-column-captures-body-parameter.md)
- [A new column with a literal that depends on the session did not stop the stream](session-dependent-literal-does-not-stop.md)
- [A new deferrable or exclusion key has two holders](deferrable-key-has-two-holders.md)
- [A new enum label failed a staged COPY](staged-copy-fails-beside-new-enum-label.md)
- [A new partition's rows were not streamed if its parent was published meanwhile](new-partition-beside-publication-is-not-streamed.md)
- [A non-ASCII ORDO_PASSWORD was replaced in the C locale](init-replaces-non-ascii-password.md)
- [A parallel restore of large `bytea` values got 53200](parallel-restore-of-bytea-is-refused.md)
- [A parameter could not have a type that its transaction had created](parameter-of-new-type-fails.md)
- [A parameter in the predicate of ON CONFLICT got 42P10](parameter-in-conflict-predicate.md)
- [A parameter with two uses took the first type](accepted-parameter-with-inconsistent-types.md)
- [A partition could drop its inherited generation expression](partition-drops-inherited-expression.md)
- [A password in a routine's body was stored in plaintext](routine-body-stores-password.md)
- [A password that an EXECUTE assembled from constants was stored](split-password-is-stored.md)
- [A password verifier replaced a constant of another command](password-verifier-replaces-other-constant.md)
- [A peer with slow links and a longer log blocks the resumption after an outage](slow-peer-blocks-resumption.md)
- [A peer's damaged log record blocks a rejoin](damaged-log-record-blocks-rejoin.md)
- [A pipeline skipped sequence values](pipeline-skips-sequence-values.md)
- [A point-in-time restore on a full disk omitted the archive](point-in-time-restore-on-full-disk-lacks-commits.md)
- [A portal returned later and rolled-back rows](portal-returns-later-and-rolled-back-rows.md)
- [A power loss that tears a log's header and its tail at a majority stops the cluster](torn-header-and-tail-halt-cluster.md)
- [A prepared statement returned values under the wrong names](prepared-statement-swaps-columns.md)
- [A procedure that changed search_path failed after its first COMMIT](procedure-is-resolved-again-after-commit.md)
- [A procedure that commits reported the machine's uptime as its latency](procedure-reports-uptime-as-latency.md)
- [A procedure's COMMIT dropped the role that its caller had set](procedure-drops-callers-settings.md)
- [A procedure's last transaction was not repeated](last-transaction-of-procedure-is-not-repeated.md)
- [A procedure's notices are dropped if its site repeats a transaction](repeated-procedure-drops-notices.md)
- [A procedure's ROLLBACK was committed after a conflict](repeated-procedure-commits-rollback.md)
- [A procedure's variables kept an enum's former labels](procedure-keeps-enum-labels.md)
- [A published table took an unpublished one's name without a stop](unpublished-name-reuse-does-not-stop.md)
- [A qualified name made a cascade run as its caller](qualified-name-demotes-cascade.md)
- [A quoted or three-part qualified name makes a cascade run as its caller](quoted-qualified-name-demotes-cascade.md)
- [A quoted path in ordo.conf was taken as a relative one](quoted-archive-directory-is-relative.md)
- [A raised failure timeout blocks the rejoin](raised-failure-timeout-blocks-rejoin.md)
- [A RANGE frame on `time` wrapped at midnight](range-frame-wraps-at-midnight.md)
- [A range reservation conflicted with its own nextval](range-reservation-conflicts-with-itself.md)
- [A range reservation got no answer for 14 s](range-reservation-has-no-answer.md)
- [A range reservation in one statement included values of other sites](range-reservation-falls-back-to-setval.md)
- [A range reservation repeated sequence values](range-reservation-repeats-values.md)
- [A re-execution at COMMIT read the session's later settings](reexecution-reads-later-session-state.md)
- [A re-execution changes a row that a locking portal has returned](reexecuted-portal-is-not-serializable.md)
- [A read after the answer `committed` lacked that commit](resolved-commit-is-invisible.md)
- [A read of an escrow column through a MATERIALIZED query conflicted](materialized-query-hides-escrow-read.md)
- [A read-only savepoint left a transaction without a read set](read-only-savepoint-loses-commit.md)
- [A readmitted site blocks a bare majority](readmitted-site-blocks-majority.md)
- [A record of the wrong shape was padded or cut](accepted-record-shape-mismatch.md)
- [A record result became NULLs](rows-record-result-becomes-nulls.md)
- [A recursive modification could overflow the stack before its depth limit](recursive-modification-overflows-stack.md)
- [A recursive query computed a joined volatile subquery once](recursion-keeps-volatile-subquery.md)
- [A regclass column of an expired snapshot gave XX000](regclass-fetch-reports-internal-error.md)
- [A regclass literal was not certified](regclass-literal-escapes-certification.md)
- [A regclass parameter made a transaction conflict with unrelated DDL](name-parameter-prevents-reexecution.md)
- [A regclass parameter named a former object](regclass-parameter-misses-commit.md)
- [A regclass parameter or result ignored the snapshot](regclass-parameter-escapes-snapshot.md)
- [A regtype literal in a view prevented renaming its type](regtype-literal-blocks-rename.md)
- [A reload after TRUNCATE stalled all sites](truncate-and-reload-stalls-apply.md)
- [A removal that must be refused applies later](site-removal-applies-after-failure.md)
- [A removed site serves its old checkpoint](removed-site-serves-checkpoint.md)
- [A removed site's checkpoint causes a false fork](checkpoint-of-removed-site-causes-false-fork.md)
- [A rename of a publication silenced a table](renamed-publication-silences-table.md)
- [A rename while a view was dropped made a body delete all rows](recreated-view-makes-body-delete-all-rows.md)
- [A repeated query of DDL ignored statement_timeout](repeated-ddl-has-no-answer.md)
- [A repeated setval got 40003 without a fault](repeated-setval-gets-40003.md)
- [A replay over deleted rows stalls all sites](replay-over-deleted-rows-stalls-all-sites.md)
- [A replay through nested views ended all sites, also after a restart](replay-overflows-apply-stack.md)
- [A replay uses a role that its user has lost](replay-uses-a-lost-role.md)
- [A replay's outcome depended on the plan cache](search-path-plan-cache-diverges-replay.md)
- [A replayed locking portal was not serializable](replayed-portal-is-not-serializable.md)
- [A replayed result was formatted with later settings](replayed-result-uses-later-settings.md)
- [A replica copied checkpoints for ever](replica-copies-for-ever.md)
- [A replica deletes the last copy of commits that a forced recovery has lost](replica-deletes-lost-commits.md)
- [A replica drops commits while it sends large rows](replica-drops-commits-beside-large-rows.md)
- [A replica halted at each start after two recoveries with the same view number](replica-halts-after-two-recoveries.md)
- [A replica stays on a link that is too slow for small rows](replica-stays-at-slow-upstream.md)
- [A replica stays with an upstream that receives nothing from it](replica-stays-after-one-way-failure.md)
- [A replica that had missed a forced recovery kept trusting the dropped sites](absent-replica-trusts-dropped-sites.md)
- [A replica that had missed a second forced recovery deleted the commits of the first](replica-misses-second-recovery.md)
- [A replica that is ahead of a forced recovery hangs](replica-ahead-after-recovery.md)
- [A replica that is removed during its copy still receives all rows](removed-replica-keeps-copying.md)
- [A replica that missed a recovery, an addition and a removal trusted the dropped sites](reverted-change-keeps-dropped-sites-trusted.md)
- [A replica that was ahead of a second forced recovery served nobody](replica-ahead-of-second-recovery-stalls.md)
- [A replica with a full disk stayed ready](full-replica-stays-ready.md)
- [A replica without its store dialed only the sites of its settings](replica-forgets-sites.md)
- [A replica's backup lacked commits after a stop on a full disk](replica-backup-after-failed-flush-lacks-commits.md)
- [A reset of an unseen escrow row became a difference](escrow-reset-becomes-difference.md)
- [A restart ended the warning of an archive's gap](archive-gap-is-forgotten.md)
- [A restart erases the evidence of a reverted volume](restart-erases-rollback-evidence.md)
- [A restarted sequencer ordered a payload of its previous run out of turn](new-epoch-orders-payload-of-previous-run.md)
- [A restarted statement could deadlock on an inherited lock](inherited-lock-deadlocks.md)
- [A restore changed the state of a partition's trigger](restore-loses-state-of-partition-trigger.md)
- [A restore followed the history that a second forced recovery had abandoned](restore-after-second-forced-recovery.md)
- [A restore followed the history that recover-majority had discarded](archive-restores-discarded-history.md)
- [A restore from a mount point failed on lost+found](restore-fails-on-lost-and-found.md)
- [A restore from only the lost sites' archives followed the discarded history](lost-sites-archives-restore-discarded-history.md)
- [A restore left the tables of an ordinary owner empty](dump-restore-loses-rows-of-ordinary-owner.md)
- [A restore omitted the index of a partition that an administrator owns](restore-builds-partition-index-without-grants.md)
- [A restore refused a trigger on a table with a generated column](upgraded-trigger-is-not-restored.md)
- [A restore refused an overload that followed its caller](restore-refuses-overload-after-body.md)
- [A restore refused right clocks while a standby was down](restore-takes-long-link-for-wrong-clock.md)
- [A restore refuses an overload if another one precedes its caller](restore-refuses-overload-around-body.md)
- [A restored body called a built-in function in place of the user's](restored-body-calls-built-in-function.md)
- [A restored cluster repeated stream positions](restore-reuses-stream-positions.md)
- [A restored dump lacked a table whose CHECK names a row type](restore-omits-table-with-row-type-check.md)
- [A restored dump lacked an index on a RETURN body](restore-omits-unique-index.md)
- [A restored dump lacked each view on a view whose owner has a grant](restore-omits-view-on-granted-view.md)
- [A restored memory snapshot can acknowledge another payload](restored-memory-acknowledges-other-payload.md)
- [A restored table of wide rows lacked its primary key](restore-omits-primary-key-of-wide-table.md)
- [A restored view returned one row of nulls](dump-leaves-placeholder-view.md)
- [A retried CREATE TABLE after SET ROLE got 42P07 instead of OD001](ddl-retry-as-role-misses-its-commit.md)
- [A retry behind a lock saw its own commit](request-retry-after-lock-sees-own-commit.md)
- [A retry got 23505 on its first attempt's row](request-retry-gets-unique-violation.md)
- [A retry sends a notice about its own commit before OD001](retry-sends-notice-about-own-commit.md)
- [A RETURN body depended on its caller's settings](body-depends-on-caller-settings.md)
- [A RETURN body needed its caller's USAGE on schemas](body-needs-callers-schema-usage.md)
- [A RETURN body reached a SECURITY DEFINER function without USAGE](body-calls-definer-without-usage.md)
- [A RETURN or BEGIN ATOMIC body was bound again at each call](standard-body-binds-again.md)
- [A reused `ordo init` directory loses a commit](reused-init-directory-loses-commit.md)
- [A rewrite duplicated a subscriber's rows](rewrite-duplicates-subscriber-rows.md)
- [A rewrite erased the rows of a subscriber whose publication omits insert or delete](rewrite-empties-partial-subscriber.md)
- [A rewrite of a referenced table stopped a subscriber](parent-rewrite-stops-subscriber.md)
- [A rewrite of a referenced table stops a subscriber before the upgrade is finalized](parent-rewrite-before-finalization-stops-subscriber.md)
- [A rewrite that was sent as updates still truncated empty tables](rewrite-beside-empty-child-stops-subscriber.md)
- [A rewrite with unchanged keys was not sent as updates](rewrite-with-unchanged-keys-is-not-streamed.md)
- [A role that was renamed before the upgrade lost its request ids](request-id-orphaned-by-earlier-release.md)
- [A role's default locked it out of the sites of 0.3.0](role-default-locks-out-earlier-release.md)
- [A rollback of setval repeats later sequence values](rollback-of-setval-repeats-values.md)
- [A rollback to 0.4.0 left holes in the history of views](rollback-leaves-holes-in-view-history.md)
- [A rollback took sequence values back](sequence-values-repeat-after-rollback.md)
- [A rolled-back site skips the wait for absent voters](rolled-back-site-skips-the-wait.md)
- [A routine caused the side effects of rows that it never fetched](routine-computes-unfetched-rows.md)
- [A routine took its advisory lock before an earlier row lock](routine-inverts-lock-order.md)
- [A routine with its own search path reported that of its caller](routine-reports-callers-search-path.md)
- [A row that had moved to another key had two holders](moved-row-has-two-holders.md)
- [A row with a long text form killed each site that streamed it](wide-text-row-crashes-stream-sites.md)
- [A sale that calls `set_config` aborted beside DDL on its table](set-config-aborts-beside-ddl.md)
- [A scan of a transaction's spilled wide rows ended its site](scan-of-spilled-wide-rows-crashes-site.md)
- [A scan read the rows of a dropped table once a compaction had run](compacted-range-deletion-is-scanned.md)
- [A schema change waited without a bound beside other schema changes](ddl-starves-beside-other-ddl.md)
- [A second power loss tears the records that a start writes again](second-power-loss-tears-recovered-records.md)
- [A second publication hid a table swap](second-publication-hides-name-reuse.md)
- [A serial restore overloaded an idle site](restore-overloads-idle-site.md)
- [A session's thread could change the queues of visibility waiters](visibility-waiters-race.md)
- [A setval beside two updates stopped a subscriber](change-stream-order-stops-subscriber.md)
- [A short query with large values got XX000](short-query-with-large-values-gets-xx000.md)
- [A shutdown during the commit of a build ended the site with exit code 70](shutdown-during-build-commit-exited-as-failure.md)
- [A silent survivor counts as consenting to a forced recovery](silent-survivor-consents-to-recovery.md)
- [A site served its diverged state after an internal error in replay](local-replay-error-serves-diverged-state.md)
- [A site that catches up on large rows exhausts its heap](large-rows-backlog-check.md)
- [A site that has missed a large row never rejoins over slow links](large-row-stops-lagging-site.md)
- [A site that resumed from a pause forwarded a closed cancel request](paused-site-forwards-closed-cancel.md)
- [A site that returned behind trimmed logs deleted the only copy of a lost commit](returning-holder-drops-lost-commits.md)
- [A site that returned to its readable store discarded its saved log](readable-store-discards-saved-log.md)
- [A site that was down during the upgrade from 0.1.0 ran under neither release](upgrade-halts-site-that-was-down.md)
- [A site three links from the sequencer counts as cut off](site-three-links-away.md)
- [A site with a smaller heap crashed at every start](smaller-heap-crash-loop.md)
- [A site with another output of a build went unnoticed](build-output-is-outside-digest.md)
- [A site with slow fsyncs lost its lease when the sequencer gave its vote to a standby](takeover-of-sequencer-stalls-slow-disk.md)
- [A SKIP LOCKED query leaked its row lock](skip-locked-restart-leaks-row-lock.md)
- [A skipped entry left a gap in an archive that was behind](skipped-entry-leaves-archive-gap.md)
- [A slot that was created again after recover-majority skipped commits](recreated-slot-skips-commits.md)
- [A slot that was created during a large DELETE exhausted every heap](new-slot-during-delete-crashes-all-sites.md)
- [A slow clock delayed a slot's failover](slow-clock-blocks-slot-failover.md)
- [A slow disk put the apply thread into an endless loop of fsyncs](slow-disk-loops-in-fsyncs.md)
- [A slow origin lengthened the timeout for its own payloads](slow-origin-lengthens-its-own-timeout.md)
- [A small table with a new CHECK and a new parent gets XX000 beside a writer](attach-after-check-fails-internally.md)
- [A snapshot moved past the position that it had returned](snapshot-moves-past-returned-wal-lsn.md)
- [A spilled load beside many row locks of its table stalls every site](spilled-load-beside-row-locks-stalls-all-sites.md)
- [A STABLE default saw the rows of its own INSERT or COPY](stable-default-sees-rows-of-its-insert.md)
- [A STABLE function in a CHECK or a trigger's condition saw its statement's rows](stable-condition-sees-own-rows.md)
- [A staged COPY in a block checked a deferred key early](staged-copy-checks-deferred-key-early.md)
- [A staged COPY refused its own last part](staged-copy-refuses-its-last-part.md)
- [A staged COPY saw a new snapshot and time in each part](staged-copy-is-not-serializable.md)
- [A staged COPY stayed committed although its transaction failed](staged-copy-survives-rollback.md)
- [A stalled upload ended other sessions with large messages](stalled-upload-holds-budget.md)
- [A standby that failed at its takeover halted the two remaining voters of three](standby-failure-in-takeover-halts-majority.md)
- [A start before the archive's volume was mounted left a silent gap](archive-silent-gap-after-restart.md)
- [A start-up DateStyle without an order hid a role's new date order](startup-style-hides-late-date-order.md)
- [A starting site ended the quarantine of its unreadable store](starting-site-ends-quarantine.md)
- [A statement lost the rest of its scan if its function truncated the table](scan-ends-at-nested-truncate.md)
- [A statement that added a column and changed its default did not stop the stream](default-changed-by-adding-statement-does-not-stop.md)
- [A statement that its site ran again ignored `statement_timeout`](repeated-statement-ignores-timeout.md)
- [A stop's hint made the operator convert values twice](stop-during-initial-copy-converts-twice.md)
- [A strict read after Parse and Flush was outdated](strict-read-after-prepare-is-outdated.md)
- [A subquery of equal text removed a view's filter](rows-equal-subquery-text-drops-filter.md)
- [A subquery with a MATERIALIZED query evaluated its unused columns](materialized-query-evaluates-unused-column.md)
- [A subscriber applied changes to the wrong table after a swap of names](truncated-swap-fills-wrong-table.md)
- [A subscriber never left a cut-off site](subscriber-stays-at-cut-off-site.md)
- [A subscriber stores a new column's values in the column whose name it takes](new-column-takes-former-name.md)
- [A subscriber stores a new table's rows in the table whose name it takes](new-table-takes-former-name.md)
- [A subscriber stores the wrong label in a column that becomes an enum](converted-column-swaps-labels.md)
- [A subscriber truncated a temporary value to a duplicate](truncated-temporary-value-stops-subscriber.md)
- [A subscriber's former type rounded the values of a widened column](former-type-rounds-streamed-values.md)
- [A subscriber's initial copy omitted a generated key column](initial-copy-omits-generated-key.md)
- [A subscriber's initial copy silently lacked the rows that a policy hides](subscriber-copy-omits-rows-under-policy.md)
- [A successful dump did not restore](dump-is-not-restorable.md)
- [A sudden cap of all links ends leases](sudden-link-cap.md)
- [A swap of unique values reset a subscriber's own columns](swap-resets-subscriber-columns.md)
- [A swap's temporary value failed an index expression at a subscriber](temporary-value-fails-index-expression.md)
- [A table that returned to a publication left its subscriber wrong](reattached-partition-diverges-subscriber.md)
- [A table was truncated without the dropped table that referred to it](dropped-child-splits-truncation.md)
- [A table's expressions ignored the search path](rows-definition-ignores-search-path.md)
- [A takeover stalled a site with a slow disk, whose lock requests answered late](takeover-stalls-site-with-slow-disk.md)
- [A terminated pipeline got a 40003 without a request id](pipelined-unknown-outcome-lacks-request-id.md)
- [A test no longer detected a limit on a transaction that has written](refusal-test-missed-open-writers.md)
- [A text literal made a restore lose a generated column or a view](text-literal-breaks-restore.md)
- [A torn sector loses a commit](damaged-sector-loses-commit.md)
- [A transaction left its imported snapshot](imported-snapshot-moves.md)
- [A transaction with a dropped table was sent with two schemas](dropped-table-mixes-schemas.md)
- [A trigger erased sales beside a second counter](trigger-with-second-counter-loses-sales.md)
- [A trigger made a checkout erase other sales](trigger-loses-escrow-sales.md)
- [A trigger that a cascade cannot fire makes it run as its caller](unreachable-trigger-demotes-cascade.md)
- [A trigger that derives an escrow column aborted checkouts](derived-escrow-column-aborts-checkout.md)
- [A type change in steps made a RETURN body read other columns](type-change-makes-body-read-other-column.md)
- [A type change never committed beside checkouts, whatever ordo.row_locks was](row-locks-starve-table-rewrite.md)
- [A type change on 730 small partitions exhausted the heap](type-change-on-many-partitions-exhausts-heap.md)
- [A unique index of 0.1.0 on AT TIME ZONE 'MSK' accepted a duplicate](unique-msk-index-accepts-duplicate.md)
- [A value that was drawn after `setval` repeats after a crash](sequence-value-repeats-after-crash.md)
- [A value that was drawn after `setval` repeats if another session alters the sequence](altered-sequence-repeats-undone-value.md)
- [A view hid a substituted table from the guard of referential actions](view-hides-substituted-table.md)
- [A view of 0.1.0 failed after the upgrade](upgrade-breaks-star-view.md)
- [A view of 0.1.0 that groups by a primary key was not restored](upgraded-grouping-view-is-not-restored.md)
- [A view of a whole row depended on every column](rows-whole-row-view-after-column-change.md)
- [A view that grouped by NULLIF failed once the upgrade was finalized](finalization-breaks-grouped-nullif.md)
- [A view with * over a USING join was refused](error-view-star-with-using.md)
- [A view with a regtype literal was not restored](dump-leaves-type-literal-unqualified.md)
- [A view's volatile function ran for unselected rows](rows-volatile-view-column-runs-for-all-rows.md)
- [A volatile condition kept only some of a row's join partners](volatile-condition-splits-joined-rows.md)
- [A volatile function in FROM ran twice](rows-volatile-function-in-from-runs-twice.md)
- [A volatile key was evaluated twice](rows-volatile-key-evaluated-twice.md)
- [A volatile set-returning call ran for rows beyond the limit](set-returning-call-runs-before-limit.md)
- [A waiter keeps the exclusion key of a holder that has rolled back](waiter-keeps-exclusion-key.md)
- [A widened generated column gained digits](widened-generated-column-gains-digits.md)
- [A window function kept the memory charge of each computed argument](window-function-keeps-argument-charges.md)
- [A wrapper with the name of a built-in function called itself](wrapper-of-builtin-calls-itself.md)
- [A written new label took a former name, and a subscriber stored the wrong one](new-label-takes-former-name.md)
- [About one in 400 asyncpg logins failed](asyncpg-login-fails-on-nonce.md)
- [ADD COLUMN shifted a view's columns](rows-view-columns-shift-after-add-column.md)
- [ADD FOREIGN KEY got 23503 for an existing parent, after another session had rewritten the parent table](rewritten-parent-gives-false-violation.md)
- [ADD PRIMARY KEY on wide rows exhausted the heap of every site](merge-of-wide-rows-exhausts-heap.md)
- [After 40003, a statement's name had an unacknowledged text](retracted-deallocate-keeps-new-text.md)
- [After 40003, psycopg's prepared statement was missing](retracted-parse-breaks-connection.md)
- [After a change of `application_name`, a read lacked that client's commit](application-name-change-misses-own-commit.md)
- [After a forced recovery, the survivor committed a replica's transactions of the lost history](replica-resubmits-commit-of-lost-history.md)
- [After a forced recovery, the survivor committed other sites' transactions of the lost history](survivor-orders-payloads-of-lost-history.md)
- [After a full disk, a site stayed `disk_failed`](site-never-resumes-after-full-disk.md)
- [After a function had reset the role, another tenant got OD001 with the result](function-resets-role-of-request.md)
- [After a partial replay, `ctid` named another row](partial-replay-keeps-old-ctid.md)
- [After a partial rollback, a request id belongs to the login, and another tenant gets its result](partial-rollback-gives-request-id-to-login.md)
- [After a repeated join, a selected key did not identify its escrow row](repeated-join-misattributes-escrow-read.md)
- [After a self-join, an escrow read counts for the wrong row](self-join-misattributes-escrow-read.md)
- [After a spill, the stream omitted deletions and sent insertions as updates](spilled-transaction-mislabels-changes.md)
- [After a spill, the stream omitted TRUNCATE, DDL messages and stops](spilled-transaction-omits-truncate.md)
- [After ALTER TYPE, ON CONFLICT missed a partial index](type-change-breaks-partial-upsert.md)
- [After an import, a partitioned table's identity repeated ids](import-repeats-identity-of-partitioned-table.md)
- [After an import, the sequence of a `numeric` column started at 1 again](import-restarts-sequence-of-numeric-column.md)
- [After ENOSPC from a directory's fsync, a site stayed failed and ignored SIGTERM](failed-directory-fsync-blocks-site.md)
- [After one failed fsync of its quarantine marker, an outvoted site kept serving](failed-quarantine-keeps-wrong-rows.md)
- [After one failed fsync, a joiner copied the rows forever](failed-fsync-repeats-state-transfer.md)
- [After one failure, scheduled backups needed the space of a full copy](failed-scheduled-backup-needs-full-space.md)
- [After one NOWAIT failure, a routine never got that row](routine-never-gets-refused-lock.md)
- [After OWNER TO, a restore left a partition with partitions detached](restore-leaves-subpartition-detached.md)
- [After RENAME COLUMN, a BEGIN ATOMIC body deleted every row](renamed-column-makes-body-delete-all-rows.md)
- [After the upgrade, queries ignored an index whose time zone is a column](upgrade-disables-index-on-zone-column.md)
- [After UPDATE ... FROM, an escrow read counted for the wrong row](update-from-misattributes-escrow-read.md)
- [ALTER PUBLICATION dropped its transaction's earlier changes](altered-publication-drops-earlier-changes.md)
- [ALTER TABLE refused to rename a column of a materialized view](materialized-view-column-is-not-renamed.md)
- [ALTER TYPE parsed a quoted default as the new type](type-change-parses-default-again.md)
- [An absent site cannot copy from added sites](absent-site-cannot-copy-from-added-sites.md)
- [An address minus an untyped literal got 22P02](inet-minus-literal-is-refused.md)
- [An aggregate sorted by another value than its argument](aggregate-sorts-by-second-evaluation.md)
- [An application's setting became undefined when its first value was undone](custom-setting-becomes-undefined.md)
- [An archive that started after the latest backup gave no warning](replaced-site-hides-archive-gap.md)
- [An archive that was ahead of its site skipped a forced view](archive-ahead-of-survivor.md)
- [An array function blocked an event loop](array-function-blocks-event-loop.md)
- [An attempt that had begun sold after its retry had answered "sold out"](begun-attempt-sells-after-sold-out.md)
- [An earlier index on a time zone prevented the replay of other statements](earlier-index-denies-replay.md)
- [An early abort gave a false 23505](early-abort-false-unique-violation.md)
- [An early abort showed the values of a transaction that never committed](early-abort-exposes-lost-transaction.md)
- [An empty "char" stopped a binary subscriber](empty-char-stops-binary-subscriber.md)
- [An empty pid file made every `ordo cluster` command fail](empty-pid-file-blocks-cluster.md)
- [An empty site counted tie breakers before the finalization](empty-site-counts-tie-breakers.md)
- [An enum parameter stored the wrong label after a lock wait](enum-parameter-after-lock-stores-wrong-label.md)
- [An enum parameter stored the wrong label](enum-parameter-uses-wrong-labels.md)
- [An enum parameter was committed under another label](enum-parameter-escapes-certification.md)
- [An escrow checkout that took a lock after its read overwrote sales](escrow-sale-lost-after-lock-wait.md)
- [An escrow checkout with a subquery got 40001](escrow-read-with-subquery-aborts.md)
- [An escrow read with an adaptive plan counted for all rows](escrow-read-counts-for-unscanned-rows.md)
- [An escrow row that a cursor had not delivered counted as read](escrow-reset-of-unfetched-row.md)
- [An escrow update of several rows aborted](escrow-multi-row-update-aborts.md)
- [An escrow write after a computed key change overwrote sales](escrow-sale-lost-after-computed-key-change.md)
- [An exclusion constraint on addresses got XX000](exclusion-on-addresses-fails.md)
- [An existing index on text::interval still missed rows](index-on-interval-cast-misses-rows.md)
- [An import checked a foreign key before the referenced partitions were loaded](import-checks-key-before-partitions.md)
- [An import left the sequences of a quoted dump at 1](import-quoted-dump-leaves-sequence.md)
- [An import refused a partitioned table](import-refuses-partitioned-table.md)
- [An import stored a row above the size limit](import-stores-row-above-limit.md)
- [An index function changed the administrator's search path](index-build-changes-search-path.md)
- [An index of 0.1.0 on AT TIME ZONE 'MSK' missed rows](upgrade-invalidates-msk-index.md)
- [An index on a cast made its column NULL](rows-index-on-identity-cast.md)
- [An index on a function keeps the keys that an earlier release computed wrongly](other-corrections-outdate-function-index.md)
- [An index on text::interval missed rows](interval-cast-counts-as-immutable.md)
- [An index that reached a changed call through a view was not rebuilt](index-through-view-is-not-rebuilt.md)
- [An intermediate NULL in a new column stopped a subscriber](migration-order-stops-subscriber.md)
- [An interrupted restore stops the majority](interrupted-restore-stops-majority.md)
- [An offline backup lacked acknowledged commits, or had an aborted transaction](offline-backup-is-unproven.md)
- [An offline backup refused a torn segment header](offline-backup-refuses-torn-header.md)
- [An offline backup to a full disk lacked commits](offline-backup-on-full-disk-lacks-commits.md)
- [An offline backup was refused just after keep-store](kept-store-refuses-offline-backup.md)
- [An operator ran before the condition that guards it](operator-precedes-its-guard.md)
- [An outdated clean stop file loses a commit](outdated-clean-stop-file-loses-commit.md)
- [An outdated exclusion constraint accepted overlapping rows](outdated-exclusion-constraint-accepts-overlap.md)
- [An outvoted replica exited on a full disk, and kept its wrong rows for its next start](outvoted-replica-exits-on-full-disk.md)
- [An outvoted replica restarted by itself, and served its wrong rows again](outvoted-replica-restarts-with-wrong-rows.md)
- [An outvoted site served its wrong rows while its disk was full](outvoted-site-serves-on-full-disk.md)
- [An overloaded site refused the holder of an advisory lock](overload-refuses-advisory-holder.md)
- [An oversized row in a build ended all sites, also after a restart](oversized-row-in-build-halts-cluster.md)
- [An undone write gave a request id to its role](undone-write-gives-request-id-to-role.md)
- [An unprepared query failed beside ADD COLUMN](unprepared-query-fails-beside-add-column.md)
- [An unreadable first sector is never repaired](unreadable-first-sector-never-repaired.md)
- [An unreadable sector is never repaired](unreadable-sector-never-repaired.md)
- [An update of no row before a lock wait was not certified](empty-update-before-lock-is-not-certified.md)
- [An UPDATE of no row in WITH left the request id set](request-id-survives-update-in-with.md)
- [An upgraded site aborted a replay that passed NULL to `set_config`](upgrade-aborts-replay-with-null-set-config.md)
- [AND CHAIN lost the access mode after an error](rows-and-chain-after-error.md)
- [Any new function or schema aborts a build that calls a user's function](unrelated-routine-aborts-build.md)
- [asyncpg's `fetchval()` aborted on a hot row](fetchval-aborts-on-hot-row.md)
- [ATTACH PARTITION committed beside a new partition for its rows, and a restarted site diverged](attach-ignores-new-partition-of-ancestor.md)
- [Behind HAProxy, cancel requests were lost after a site had returned](cancel-is-lost-after-failback.md)
- [Behind PgBouncer, one client's date order ended the check of another's COPY](pgbouncer-chooses-date-order.md)
- [Below the disk's reserve, a routine could not drop a trigger or a policy](routine-cannot-drop-trigger-below-reserve.md)
- [Below the disk's reserve, a routine could not drop a view or cascade to SET NULL](routine-delete-fails-below-reserve.md)
- [Beside a dead voter, updates filled a needed disk and stopped the order](absent-voter-counts-as-free-disk.md)
- [Beside a dropped table, a subscriber filled the wrong column](unrelated-drop-fills-wrong-column.md)
- [Beside a dropped table, a subscriber stored the wrong enum label](unrelated-drop-stores-wrong-label.md)
- [Beside a few cheap updates, a batch job got 53000 at each start](cheap-updates-refuse-batch-job.md)
- [Beside an overloading job, cheap updates got 53000](job-backlog-refuses-cheap-updates.md)
- [BETWEEN, IN, OFFSET, DISTINCT and MATERIALIZED evaluated other rows](volatile-evaluation-counts.md)
- [Builds waited forever while a majority of the voters worked](build-counts-standbys-as-voters.md)
- [Busy cores turned an update of 0.9 s into a batch job, which is not limited](busy-cores-disable-costly-update-limit.md)
- [CALL in PL/pgSQL refused a field or `$1` as an output argument](call-refuses-field-as-output.md)
- [CASCADE failed on a table that is partitioned by an enum](cascade-fails-on-enum-partition-key.md)
- [Catalog counts and dependencies include the member of an unfinished schema change](catalog-counts-include-unfinished-member.md)
- [Certification scanned large rows again](certification-of-large-rows-stalls-all-sites.md)
- [Cheap calls of a statement disabled the limit on its costly calls](cheap-calls-disable-costly-update-limit.md)
- [Cheap statements starved a costly one, whose calls then all started at once](cheap-statements-starve-costly-one.md)
- [Chunks on links under 1 Mbit/s end leases](chunks-on-slow-links-end-leases.md)
- [Colliding array hashes exceeded the replay budget](replay-hash-collisions.md)
- [COMMIT on an expired snapshot reported an unknown outcome](expired-snapshot-commit-reports-unknown-outcome.md)
- [Compression training exhausts the heap](model-training-exhausts-heap.md)
- [Concurrent large transactions exhausted a small heap](concurrent-large-transactions-exhaust-heap.md)
- [Concurrent reads of one large `jsonb` row exhausted the heap](concurrent-jsonb-reads-exhaust-heap.md)
- [COPY of a PostgreSQL dump removes a leading U+FEFF](postgres-dump-loses-leading-bom.md)
- [CREATE INDEX was not online if Close preceded Sync](close-before-sync-prevents-online-change.md)
- [CREATE TABLE with a key got 40001 beside other DDL](create-table-with-key-is-not-repeated.md)
- [CURRENT_TIMESTAMP(0) in a RETURN body failed](body-with-timestamp-precision-fails.md)
- [currval followed the aborted attempt of a restarted statement](currval-follows-aborted-attempt.md)
- [Damaged store metadata prevents every start](damaged-store-metadata-blocks-start.md)
- [date('literal') gave the day in the session's time zone](date-of-literal-depends-on-time-zone.md)
- [date() of a literal with an offset depends on the time zone in a function](date-of-literal-in-function.md)
- [date(ts) was another expression than ts::date](date-call-differs-from-cast.md)
- [DDL at an upgraded site crashed the sites of 0.1.0](upgrade-ddl-crashes-old-sites.md)
- [DDL in a function that ALTER TABLE calls was missing from the cached catalogs](nested-ddl-splits-catalog.md)
- [Debezium delivered NULL as 'NULL' or false](debezium-replaces-null-values.md)
- [Debezium missed the deletions of a migration that rewrote the table](debezium-misses-deletions-before-rewrite.md)
- [Debezium misses commits if it takes its snapshot with an existing slot](debezium-snapshot-leaves-gap.md)
- [DECLARE WITH HOLD depended on how the request was split](late-sync-refuses-hold-cursor.md)
- [Deferred checks exhausted the heap](deferred-checks-exhaust-heap.md)
- [Definitions of 0.2.0 were missing after a dump and restore](upgraded-definitions-are-not-restored.md)
- [Deleting duplicates and adding a primary key deleted a subscriber's live row](migration-delete-uses-new-key.md)
- [DETACH PARTITION beside the deletion of a referenced row commits an orphan](detach-beside-parent-deletion-commits-orphan.md)
- [DISTINCT over a deleting WITH query lost a row](rows-distinct-over-deleting-with-query.md)
- [Django's widening migrations rewrote their table](django-widening-rewrites-table.md)
- [Draws after ALTER SEQUENCE exhausted a small range](altered-sequence-is-exhausted-early.md)
- [DROP CASCADE left a body that prevented a later rename](cascade-leaves-body-that-blocks-rename.md)
- [DROP COLUMN ... CASCADE beside a type change dropped unrelated objects](column-cascade-drops-unrelated-column.md)
- [DROP CONSTRAINT CASCADE failed if a foreign key referred to a partition](cascade-misses-copies-of-a-key.md)
- [DROP TABLE of a large table stalls write-behind](drop-table-stalls-write-behind.md)
- [Dropping a partition aborted the sales of other partitions](dropped-partition-aborts-other-sales.md)
- [Each foreign key kept a copy of all namesakes, which exhausted the heap](cascades-copy-all-namesakes.md)
- [Each further SKIP LOCKED scan of a statement locked another row](skip-locked-locks-unreturned-rows.md)
- [ENABLE TRIGGER skipped a partition](enable-trigger-skips-partition.md)
- [engine.skip_seqno could discard a commit after a power loss](skip-after-power-loss-discards-commit.md)
- [engine.skip_seqno could not pass two failing entries](second-skip-undoes-first.md)
- [engine.skip_seqno discarded an acknowledged commit](skip-discards-acknowledged-entry.md)
- [Equal expressions in another spelling were not recognized](equal-expressions-are-not-recognized.md)
- [Equal unique values with different texts stopped a subscriber](equal-values-with-other-texts-stop-subscriber.md)
- [Escrow checkouts aborted each other beside an array of bytes](escrow-checkouts-abort-beside-array.md)
- [Escrow reads were attributed to the wrong rows](escrow-read-is-misattributed.md)
- [Escrow sales were lost under several search paths](escrow-sale-lost-across-schemas.md)
- [EXECUTE of a long text exhausted the heap](dynamic-sql-exhausts-heap.md)
- [fetchval of one locked row with a side effect got 40001](locking-fetchval-aborts-on-hot-row.md)
- [Floats had other digits than in PostgreSQL](float-digits.md)
- [FOR UPDATE gave an inserted key to two sessions](upserted-row-has-two-holders.md)
- [FOR UPDATE with a fetch size returned deleted rows](fetch-size-locks-changed-rows.md)
- [Four more migrations stopped a subscriber with a duplicate key](net-change-order-stops-subscriber.md)
- [GROUP BY with any aggregate of wide values ended a site](groups-retain-their-last-argument.md)
- [GROUP BY with min or max of wide values ended a site](extremes-of-wide-values-exhaust-heap.md)
- [GROUP BY with sums of very wide numbers ended a site](sums-of-wide-numerics-exhaust-heap.md)
- [Harmless DDL stopped the stream](harmless-ddl-stops-stream.md)
- [Held results were sent before 40003, although replay replaced them](unknown-outcome-returns-superseded-rows.md)
- [In strict mode, a conflict was reported as a cut-off site](strict-mode-conflict-reports-cut-off.md)
- [In timestamp order, a short pause of the sequencer expels healthy sites](paused-sequencer-expels-healthy-sites.md)
- [INSERT ... SELECT evaluated in the wrong order](rows-insert-select-evaluation-order.md)
- [Invalid times and intervals had a value](invalid-time-input-accepted.md)
- [keep-store started a site without its last commits](kept-store-lacks-last-commits.md)
- [Keys were processed before AFTER triggers of any name](foreign-keys-precede-triggers.md)
- [Large batches of SKIP LOCKED ignored the lock timeout](queued-batches-ignore-lock-timeout.md)
- [Large SKIP LOCKED claims exhausted the heap](large-claims-exhaust-heap.md)
- [Lasting write errors end the process](write-errors-end-the-process.md)
- [lastval went back after a replay](lastval-goes-back-after-replay.md)
- [Later DDL changed the old row of a published change](later-ddl-changes-old-row.md)
- [LOCK TABLE excluded no write](lock-table-excludes-no-write.md)
- [LOCK TABLE let a migration run twice](lock-table-excludes-nothing.md)
- [LOCK TABLE prevented the retry of an autocommit statement](lock-table-prevents-retry.md)
- [Lock waiters took all workers](lock-waiters-block-unlock.md)
- [Lost payloads are fetched too slowly from distant peers](lost-payloads-are-fetched-slowly.md)
- [Many consumers of one large row exhausted the heap](consumers-of-large-rows-crash-site.md)
- [Many large rows on slow links end leases](large-rows-on-slow-links-end-leases.md)
- [Many old snapshots beside large commits exhausted a small heap](old-snapshots-exhaust-heap.md)
- [Many TRUNCATEs in one transaction stalled all sites](many-truncates-stall-all-sites.md)
- [MERGE skips a partition's UPDATE OF trigger that it fires on a plain table](merge-skips-trigger-of-partition.md)
- [Mixed releases decided one replay differently](mixed-releases-replay-diverges.md)
- [Moved data directories stop the cluster](moved-directories-stop-the-cluster.md)
- [Net changes stopped a subscriber with a partial or expression index](altered-table-order-stops-subscriber.md)
- [New code that a generated column reached through a view did not stop the stream](function-behind-view-does-not-stop.md)
- [nextval decreased after an undone ALTER SEQUENCE](sequence-decreases-after-undone-alter.md)
- [nextval got 40001 beside range reservations](nextval-fails-beside-setval.md)
- [nextval repeated values after ALTER SEQUENCE](altered-sequence-repeats-values.md)
- [NULLIF in a function or a table's expression returns the wider type of its arguments](nullif-widens-type-in-definitions.md)
- [NULLIF of two types no longer matched its index](nullif-misses-its-index.md)
- [NULLIF returned the type of its second argument](nullif-widens-type.md)
- [Object names in literals lost a table or a view in a restore](object-literal-is-not-restored.md)
- [OD001 showed a tenant's result if its setting was reset before the id was set](setting-before-request-id-shows-tenants-result.md)
- [OD001 showed a tenant's result if the id belonged to the login or a shared role](shared-owner-shows-tenants-result.md)
- [OD001 showed one tenant the row of another](request-result-shows-hidden-row.md)
- [Offline commands ran with a faulty JIT pass, and trusted their replay](offline-commands-keep-faulty-jit-pass.md)
- [Omitting a generated key column stopped every subscriber](omitted-generated-key-stops-subscriber.md)
- [ON CONFLICT updated a row that its own trigger had changed](upsert-updates-row-of-own-trigger.md)
- [On slightly slow links, clients queue and nothing is refused](late-refusals-on-slow-links.md)
- [One call that slept for a second disabled the limit for all calls of its statement](one-long-call-disables-costly-update-limit.md)
- [One client could use up the advisory locks or the pending logins](shared-limits-lock-others-out.md)
- [One conflict halted a cluster that was restored from a backup of 0.1.0](restored-old-backup-halts-sites.md)
- [One failed fsync of the MANIFEST left a store that could not be opened](failed-manifest-fsync-destroys-store.md)
- [One fast clock ended a point-in-time restore early](fast-clock-ends-restore-early.md)
- [One large row stops a replica behind a slow link](large-row-stops-replica.md)
- [One query over wide rows ended a site with a small heap](query-of-wide-rows-exhausts-small-heap.md)
- [One read error of the log left a gap in the archive](log-read-error-leaves-archive-gap.md)
- [One replica's full disk aborted every migration](full-replica-aborts-migrations.md)
- [One session's search path changed the column names of others](shared-plan-mislabels-columns.md)
- [One site with capped links delays the others](one-capped-site-slows-others.md)
- [One site's full disk aborted the large transactions of all others](full-disk-aborts-large-transactions.md)
- [One site's full disk refuses the updates of its replicas](full-upstream-refuses-replica-updates.md)
- [One slow clock of two running sites moved a restore's target without a bound](slow-clock-outvotes-restore-target.md)
- [One stalled upload blocked all large messages](stalled-upload-blocks-large-messages.md)
- [One standby's full disk aborted every migration](full-standby-aborts-migrations.md)
- [One statement saw two results of a subquery](subquery-is-evaluated-by-two-plans.md)
- [One text of 150 KB kept a migration with regexp_replace from committing](global-search-ends-build.md)
- [One transaction sent an enum label under both of its names](label-sent-under-both-names.md)
- [Open cursors stopped the apply thread for 20 s](open-cursors-stall-apply-thread.md)
- [Open read-only transactions beside large commits crashed a majority](open-snapshots-crash-majority.md)
- [ordo import ignored --date-order in the schema](import-ignores-date-order-in-schema.md)
- [ordo import refused schemas that name session functions](import-refuses-session-functions.md)
- [ordo_backup on a full disk failed with XX000](backup-on-full-disk-is-internal-error.md)
- [Parallel COPY of wide rows ended the site](parallel-copy-of-wide-rows-crashes-site.md)
- [Parse alone started the idle transaction timeout](prepare-starts-idle-transaction-timeout.md)
- [Pauses at three quarters of the capacity count as overload](pauses-count-as-overload.md)
- [pg_dump cut a `bpchar` default to one character](dump-truncates-bpchar-default.md)
- [pg_dump left three more kinds of name unqualified](dump-leaves-names-unqualified.md)
- [pg_dump omitted the stored values under SET EXPRESSION ... NOT VALID](dump-loses-values-under-unvalidated-expression.md)
- [pg_restore --jobs left tables of 20 MB empty](parallel-restore-exceeds-session-memory.md)
- [pgjdbc's CallableStatement failed with an OUT parameter](callable-statement-fails.md)
- [pgjdbc's own retry lost the request id](request-id-lost-in-driver-retry.md)
- [Planning a chain of policies exhausted the heap](policy-chain-planning-exhausts-heap.md)
- [PostgreSQL did not restore a table with uuid_generate_v4()](dump-needs-uuid-extension.md)
- [PREPARE and Parse checked table privileges](prepare-checks-privileges.md)
- [Prepared statements on a view exhausted the heap](prepared-view-statements-exhaust-heap.md)
- [Reads miss own commits after a machine's suspension](own-commit-missing-after-suspension.md)
- [Reads miss own commits after two processes shared a replica id](replica-takeover-misses-own-commit.md)
- [Reads miss own commits at a site with a lost site's id](readded-site-misses-own-commit.md)
- [recover-majority at two survivors at once split them](concurrent-recover-majority-splits-survivors.md)
- [regprocedure printed record for a row type, and a dump lost a view](regprocedure-prints-record-for-row-type.md)
- [RELEASE kept a savepoint's read-only mode](release-savepoint-ends-read-only.md)
- [RENAME COLUMN changed the rows of a view](rows-view-rebinds-after-rename.md)
- [RENAME VALUE left an index stale](rows-enum-text-index-after-rename.md)
- [RENAME VALUE left rows in the wrong partition](enum-rename-misplaces-partition-rows.md)
- [Renaming a publication dropped the unsent changes](publication-rename-skips-changes.md)
- [Renaming a table or constraint broke a body that names it](table-rename-breaks-body-with-qualified-target.md)
- [Renaming or dropping a role orphaned its request ids](request-id-after-role-rename.md)
- [Replacing a publication through a rename lost the changes in between](replaced-publication-hides-changes.md)
- [Replay of SKIP LOCKED ignored claims](skip-locked-replay-ignores-claims.md)
- [reset-password reported success and changed nothing](reset-password-on-replica.md)
- [Retaking a lost transaction lock succeeded](lost-transaction-lock-is-retaken.md)
- [RETURN NEXT of a null row gave NULL](rows-return-next-null-row.md)
- [RETURN QUERY rounded values](return-query-rounds-values.md)
- [RETURNING saw the side effects of later rows](returning-sees-last-sequence-value.md)
- [RETURNING through a view computed its columns after the write](view-column-in-returning-sees-own-write.md)
- [ROLLBACK TO was refused after a change of the request id or read mode](rollback-to-savepoint-refused.md)
- [ROW_COUNT was wrong](rows-row-count-diagnostic.md)
- [Rows of 400 KB starved a large transaction at their site](medium-rows-starve-large-transaction.md)
- [search_path did not skip a schema without USAGE](search-path-does-not-skip-unusable-schema.md)
- [Sequences repeated values around setval and undone DDL](sequence-anomalies.md)
- [Session and slot functions ignored SECURITY DEFINER](site-functions-ignore-function-owner.md)
- [SET (a, b) = (SELECT ...) ran its subquery for each column](rows-multiple-column-assignment-repeats-subquery.md)
- [SET CONSTRAINTS with a name missed the partitions](set-constraints-misses-partitions.md)
- [SET EXPRESSION made a partition key's column generated](partition-key-becomes-generated.md)
- [SET ROLE missed the client's own commit](set-role-misses-own-commit.md)
- [SET ROLE outlived the revocation of the membership](set-role-outlives-revocation.md)
- [Shifted unique values stopped a subscriber if their type changed too](swap-with-type-change-stops-subscriber.md)
- [Shifted unique values with a USING conversion stop a subscriber](converted-unique-values-stop-subscriber.md)
- [SKIP LOCKED on a table that its transaction had built locked other rows at each site](skip-locked-after-build-diverges.md)
- [SKIP LOCKED repeated its request behind a waiter](skip-locked-spins-behind-waiter.md)
- [SKIP LOCKED returns claimed rows out of their ORDER BY](claimed-rows-ignore-order-by.md)
- [Some statements lacked PostgreSQL's privilege checks](missing-privilege-checks.md)
- [Spilled wide rows got 53200](spilled-wide-rows-run-out-of-memory.md)
- [Statements queued for workers without a bound](statements-queue-for-workers.md)
- [TABLE in a RETURN body blocked migrations](table-command-in-body-blocks-migrations.md)
- [The audit log omitted DDL in routines, and CREATE TABLE AS EXECUTE](audit-log-omits-routine-ddl.md)
- [The backup in data/discarded lacked the last lost commits](discarded-backup-lacks-last-commits.md)
- [The backup of a crashed site lacked acknowledged commits](offline-backup-lacks-commits.md)
- [The backup of a crashed site was refused as damaged](offline-backup-fails-after-crash.md)
- [The catalog had no limit](large-catalog-halts-all-sites.md)
- [The catalogs listed a constraint whose online change then failed](catalogs-list-unfinished-constraint.md)
- [The change stream skipped new commits after recover-majority](recover-majority-skips-new-commits.md)
- [The changelog's index repair did nothing](documented-index-repair-does-nothing.md)
- [The COMMIT of a migration ran a role's function on every apply thread, without a budget](build-commit-stalls-apply-threads.md)
- [The copy that replaced a damaged store destroyed a longer log](damage-quarantine-drops-log.md)
- [The final publication filtered a transaction's earlier changes](final-publication-filters-earlier-changes.md)
- [The first site of a grown cluster exits on a damaged store](grown-cluster-first-site-exits.md)
- [The first slot copied a large enum for each published table](slot-creation-with-large-enum-halts-all-sites.md)
- [The guard of search_path refused triggers that had selected their table themselves](guard-refuses-qualified-regclass.md)
- [The idle timeout ended a client that was reading](idle-timeout-ends-reading-client.md)
- [The key of a removed site or replica stayed valid](removed-sites-key-stays-valid.md)
- [The last site quarantines the only copy](last-site-quarantines-only-copy.md)
- [The LIMIT of a locking cursor counts skipped rows](locking-cursor-limit-counts-changed-rows.md)
- [The limit on costly updates refused what the cores could carry](costly-update-limit-refuses-falsely.md)
- [The outcome of a build depended on each site's cache of plans](build-commit-depends-on-plan-cache.md)
- [The outcome of a build depended on each site's cache of regular expressions](build-commit-depends-on-regex-cache.md)
- [The owner of a partitioned table ran its code as the owner of a partition](partition-runs-code-as-another-owner.md)
- [The packaged PgBouncer configuration needed a driver setting that only its test had](pgbouncer-needs-undocumented-setting.md)
- [The plan cache exhausted the heap](plan-cache-exhausts-heap.md)
- [The previous definitions of a transaction exhausted a sender's heap](previous-definitions-exhaust-heap.md)
- [The replacement of passwords broke two kinds of routine](password-rewrite-refuses-valid-routine.md)
- [The result of a failed or rolled-back build is not certified](undone-build-escapes-certification.md)
- [The start of a batch job with 3 connections gave 53000 to updates of 150 ms](starting-job-refuses-costly-updates.md)
- [The stream omitted the changes of a table that their transaction drops](dropped-table-omits-earlier-changes.md)
- [The upgrade from 0.1.0 forgot request ids and locks](upgrade-forgets-ids-and-locks.md)
- [The upgrade kept an index whose quoted body calls a corrected function](upgrade-misses-corrected-call.md)
- [The upload timer retains a closed session](upload-timer-retains-closed-session.md)
- [The wait for absent voters ends beside a connected holder](wait-ends-beside-connected-holder.md)
- [Three invalid statements gave a misleading result](invalid-statements-accepted.md)
- [to_char printed a wrong year for Y,YYY](to-char-year-with-comma.md)
- [Transactions of 240 MB ended the leases](concurrent-large-transactions-stall-sales.md)
- [Transactions waited for each other's memory](transactions-wait-for-each-others-memory.md)
- [Transient read errors quarantine all stores](transient-read-errors-quarantine-all-sites.md)
- [TRUNCATE CASCADE hid a substituted table from the guard of referential actions](truncate-cascade-hides-substituted-table.md)
- [TRUNCATE needed the privilege on each partition](truncate-needs-privilege-on-partitions.md)
- [Two archives did not fill each other's damage](archives-do-not-fill-each-other.md)
- [Two backups that ended together could tear the record of the last backup](concurrent-backups-tear-their-record.md)
- [Two corrections changed the results of functions that an index had stored](corrected-function-outdates-its-index.md)
- [Two kinds of read under a lock were not compared](lock-holder-reads-outdated-row.md)
- [Two spilled updates of disjoint ranges got 40001](disjoint-spilled-updates-conflict.md)
- [Two volatile keys of equal text got one value](equal-volatile-group-keys-are-merged.md)
- [Two wrong clocks of five moved a restore while two sites were down](wrong-clocks-outvote-running-site.md)
- [Under an empty `search_path`, an owner stored any value in a generated column](empty-search-path-stores-generated-value.md)
- [Under an overload of costly updates, all were answered late and none was refused](costly-updates-all-answer-late.md)
- [Undoing ALTER SEQUENCE ... CACHE took values back](sequence-repeats-after-undone-alter.md)
- [Undone escrow writes made a commit exceed the payload limit](escrow-capture-exceeds-payload-limit.md)
- [Unique arrays with similar texts stopped a subscriber](similar-arrays-stop-subscriber.md)
- [Unrelated DDL aborted a catalog reader after a locking portal](locking-portal-prevents-reexecution.md)
- [Unrelated DDL aborted the commit of Flyway's history row](schema-change-overtakes-history-row.md)
- [Unused turns delayed a schema change for up to 7.6 s](unused-turns-delay-schema-changes.md)
- [Updates of wide published rows ended a site with a small heap](published-wide-rows-exhaust-small-heap.md)
- [USING could not read a column that its statement drops](error-alter-table-subcommand-order.md)
- [While a rewrite waited for one partition, it aborted the writes of the others](waiting-rewrite-aborts-holder.md)
- [Widening a column left an expression index stale](rows-expression-index-after-widening.md)
- [Widening a numeric primary key made every key NULL](rows-numeric-primary-key-widened.md)
- [With `wait`, a claim that wrote its row waited for another worker's job](skip-locked-claim-waits-for-holder.md)
- [With `wait`, a spilled UPDATE did not lock its rows](spilled-update-takes-no-locks.md)
- [With `wait`, a waiting rewrite blocks the updates of other partitions](waiting-rewrite-blocks-other-partitions.md)
