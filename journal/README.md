# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed.

- [What certification-based replication offers, and what Ordo takes](00-the-family.md)
- [Plans that survive skew](adaptive-plans.md)
- [Advisory locks as queues in the order](advisory-locks.md)
- [SQL of applications that were not written for Ordo](application-sql.md)
- [Catalog loads, large transactions and stuck entries](apply-thread-limits.md)
- [Point-in-time recovery from the order](archive.md)
- [Audit of durability, determinism and privileges](audit.md)
- [The baseline: plain certification](baseline.md)
- [The broadcast protocol: where it departs from the starting design](broadcast-protocol.md)
- [The catalog: one version key, and expressions as text](catalog.md)
- [The client protocol's threads and read path](client-protocol.md)
- [Restarting a site under load](cold-start.md)
- [Staggering and pacing compactions](compaction-pacing.md)
- [Compression of imported rows](compression.md)
- [Congestion control](congestion-control.md)
- [Overload detection under faults](overload-detection.md)
- [COPY beyond the transaction limit](copy-in-parts.md)
- [How the cost grows with connections, transaction size and interface](cost-of-size-and-interface.md)
- [Escrow columns](escrow-columns.md)
- [Availability under overlapping faults](failover.md)
- [Fault runs at 40 GB](fault-runs-at-full-size.md)
- [Figures on data that fits in the cache, at 601185d](figures-on-small-data.md)
- [Admission control, early abort and SKIP LOCKED](flow-control.md)
- [The peak at 40 GB on nine machines](full-size-runs.md)
- [The history checker and the fault tests](history-checker.md)
- [Certifying large ranges by their changes](large-ranges.md)
- [A cheaper load generator](load-generator.md)
- [The link emulator, and nine sites on a small machine](local-cluster.md)
- [The log's format](log-format.md)
- [Long readers beside short transactions](long-readers.md)
- [Where the time goes at the peak, on 8-core virtual machines](measuring-on-virtual-machines.md)
- [Making the model check exhaustive](model-check.md)
- [Needless aborts](needless-aborts.md)
- [Certifying conditions and constraints by the changed rows](predicate-reads.md)
- [BenchBase: TPC-C and SEATS](benchbase.md)
- [Nine sites on one machine](one-machine.md)
- [Triggers](triggers.md)
- [Deferrable keys](deferrable-keys.md)
- [Spilling sorts and aggregates](spilling.md)
- [Online index builds and validation](online-schema-changes.md)
- [Packet loss between sites](packet-loss.md)
- [Packets and wake-ups on the commit path](packets-and-wake-ups.md)
- [One apply thread, or parallel replay](parallel-replay.md)
- [Who sends the payloads](payload-dissemination.md)
- [Fair runs of the peers](peers.md)
- [Can the checks fail?](planted-bugs.md)
- [PostgreSQL's regression suite](postgres-regression-suite.md)
- [The range cache, and the cost of a written row](range-cache.md)
- [Rejoins and restarts on nine machines](rejoin-runs.md)
- [Replay: committing the transactions that fail certification](replay.md)
- [The replayable subset](replayable-subset.md)
- [Replicas: the order or the net writes, and whose lease](replicas.md)
- [The change stream: where it is stored, and what a position is](change-stream.md)
- [Whose request id it is, and for how long](request-id-ownership.md)
- [The cost of a client request, and the tail at the peak](request-path.md)
- [Event loops for clients: fewer, and separate ones for updates](client-event-loops.md)
- [Rolled-back disks, clones and the last good copy](rollbacks-and-last-copies.md)
- [A rolling restart under load](rolling-restart.md)
- [Bounding what a client makes a site hold](session-memory.md)
- [The SQL executor: slots, one join operator, and plans without statistics](sql-executor.md)
- [State transfer](state-transfer.md)
- [The memory overlay over RocksDB](storage-overlay.md)
- [Reading table files without RocksDB](table-reader.md)
- [Timestamp order: below the sequencer's latency floor](timestamp-order.md)
- [Compressing single values](value-compression.md)
- [The write path, background priorities and large transactions](write-path.md)
- [SQL values and their encodings](values-and-codecs.md)
