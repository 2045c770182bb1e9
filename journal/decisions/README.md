# Decisions

## Foundations

- [What certification-based replication offers, and what Ordo takes](certification-based-replication.md)
- [The baseline: plain certification](baseline.md)

## Broadcast, log and transport

- [Delivery ahead of the local log](slow-disks.md)
- [A sequencer that is starved of CPU](slow-cpus.md)
- [A designated successor, and a timeout of 100 ms](designated-successor.md)
- [Utilization of slow links, bridges and chains](slow-links.md)
- [The broadcast protocol: where it departs from the starting design](broadcast-protocol.md)
- [Who sends the payloads](payload-dissemination.md)
- [Timestamp order: below the sequencer's latency floor](timestamp-order.md)
- [Availability under overlapping faults](failover.md)
- [Packet loss between sites](packet-loss.md)
- [Packets and wake-ups on the commit path](packets-and-wake-ups.md)
- [The log's format](log-format.md)
- [Named timeouts and one estimate of delay](protocol-timeouts.md)

## Certification, replay and hot rows

- [Partial replay by value traces, and parallel replay for the rest](partial-replay.md)
- [Sell-outs, short batches and lock queues](sales-opening.md)
- [Certifying the catalog by object](catalog-by-object.md)
- [A short lease, and holds of reads](short-lease-and-read-holds.md)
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
- [Row locks](row-locks.md)
- [A request id belongs to one transaction](request-id-scope.md)
- [An id for every commit](generated-request-ids.md)
- [A corrupt row must not spread](row-checksums.md)
- [One lifecycle for a transaction's state](transaction-lifecycle.md)
- [The previous release's SQL engine runs until an upgrade is finalized](previous-release-engine.md)

## Overload

- [Admission control, early abort and SKIP LOCKED](flow-control.md)
- [Congestion control](congestion-control.md)
- [A longer route is not a queue](base-latency.md)
- [What every site pays for a checkout](cost-of-applying.md)
- [Overload detection under faults](overload-detection.md)

## Storage

- [The write path: one memtable, flushed directly](direct-flush.md)
- [Lookups beyond the caches, and data beyond memory](lookups.md)
- [Storing only the changed parts of large rows](row-patches.md)
- [Sending only the changed columns of wide rows](row-deltas.md)
- [The pending writes of a hot row](pending-writes.md)
- [The memory overlay over RocksDB](storage-overlay.md)
- [The range cache, and the cost of a written row](range-cache.md)
- [Reading table files without RocksDB](table-reader.md)
- [Compression of imported rows](compression.md)
- [Compressing single values](value-compression.md)
- [The write path, background priorities and large transactions](write-path.md)
- [Staggering and pacing compactions](compaction-pacing.md)
- [Long readers beside short transactions](long-readers.md)

## SQL

- [Builds: each site computes a migration from its own rows](builds.md)
- [Exclusion constraints on an ordered index](exclusion-constraints.md)
- [The SQL executor: slots, one join operator, and plans without statistics](sql-executor.md)
- [SQL values and their encodings](values-and-codecs.md)
- [The catalog: one version key, and expressions as text](catalog.md)
- [Plans that survive skew](adaptive-plans.md)
- [Statistics for long queries only, at each site](statistics.md)
- [Online index builds and validation](online-schema-changes.md)
- [Triggers](triggers.md)
- [Deferrable keys](deferrable-keys.md)
- [Spilling sorts and aggregates](spilling.md)
- [SQL for ticketing applications: MERGE, reports, row security and views](railway-sql.md)
- [Partitions, and procedures that commit](partitions.md)
- [SQL of applications that were not written for Ordo](application-sql.md)
- [The analyzer is separate from the planner](analyzer-and-bound-trees.md)
- [Definitions are stored as bound trees](stored-bound-trees.md)

## Clients

- [The audit log](audit-log.md)
- [Queries without a transaction, and the rest of a request's CPU time](autocommit-queries.md)
- [Overlapping the commits of pipelined statements](pipelined-commits.md)
- [When a site gives up its clients](readiness.md)
- [The client protocol's threads and read path](client-protocol.md)
- [The cost of a client request, and the tail at the peak](request-path.md)
- [Event loops for clients: fewer, and separate ones for updates](client-event-loops.md)
- [COPY beyond the transaction limit](copy-in-parts.md)
- [Bounding what a client makes a site hold](session-memory.md)
- [A client without its address](client-identity.md)

## Recovery, replicas and the change stream

- [Regional standbys](regional-standbys.md)
- [Removed: a warm-up before a site is ready](warm-up.md)
- [State transfer](state-transfer.md)
- [Restarting a site under load](cold-start.md)
- [The JIT compiler's share of a cold start](inlining.md)
- [A rolling restart under load](rolling-restart.md)
- [Rolled-back disks, clones and the last good copy](rollbacks-and-last-copies.md)
- [Point-in-time recovery from the order](archive.md)
- [Scheduled backups](scheduled-backups.md)
- [Reloading certificates](certificate-reload.md)
- [Replicas: the order or the net writes, and whose lease](replicas.md)
- [The change stream: where it is stored, and what a position is](change-stream.md)
- [Recorded commits: migrations in the change stream](recorded-commits.md)
- [The start-up planner](startup-planner.md)
- [Continuous verification](continuous-verification.md)
- [Warnings, and the settings of a new site](data-protection-warnings.md)

## Test tools

- [Making the model check exhaustive](model-check.md)
- [The history checker and the fault tests](history-checker.md)
- [A cheaper load generator](load-generator.md)
- [The link emulator, and nine sites on a small machine](local-cluster.md)
- [The checkout and opening workloads](shop-workloads.md)
