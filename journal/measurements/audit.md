# Audit of durability, determinism and privileges

The problem: the tests were written together with the code, so they share its assumptions. This audit read the code
without running the fault tests, and tried to break each assumption with a small reproduction. Each fix has a test that
failed before it, unless its row says otherwise.

## What was read

| Area | Read in full | Checked against |
| --- | --- | --- |
| Durability | `log`, `server`, `storage`, `recovery` | RocksDB's wiki on atomic flush; its write path, for `PERSISTED_TIER` without a write-ahead log; its pull requests 5468 and 5883, for an upper bound that changes between seeks |
| Serializability | `statemachine`, `session`, `session.client`, `sql`, `sql.executor`; parts of the planner and of PL/pgSQL | The known pitfalls of certification; PostgreSQL's documented behavior |
| Protocol and secrets | `pgwire`, `transport`, `server.status`, `sql.catalog`, `sql.ddl` | pgjdbc's source, for the retry after a changed result type. The other assumptions about the protocol, libpq, Netty and fsync were judged from knowledge of them, not from their sources |

The [second audit](#second-audit) read the parser, the planner and the COPY formats, and those sources. The [third](#third-audit)
covers the additions of 0.2.0.

## Faults found

| Effect | Reproduction | Cause | Fix |
| --- | --- | --- | --- |
| Sites diverge | A replay that reads 1.5 MB after a 3 MB `COMMENT ON` committed at one site and aborted at another | Catalog objects are read only on a cache miss, and those reads were charged to the replay's byte budget | Unrecorded reads are not charged |
| Any user kills a site | `WHERE k < ` a 32 MB value, in a transaction that writes | The bound went into the read set whole, and the payload exceeded 8 MiB | Read keys are cut to one byte more than the longest stored key, which keeps every comparison. Range ends count toward the size |
| Any user kills a site | `RAISE NOTICE` in a loop | Notices stayed in the output buffer until the statement ended | 4 MiB a statement, then one warning |
| Any user kills a site | 24 sessions that each compute a string of 60 million characters, on a 3.2 GB heap | The limit on computed values was by statement only | They count toward the site's budget. Now 2 succeed and 22 get 53200 |
| Any user stalls all sites | An `UPDATE` with 500 calls of `ln` at 1,000 digits took 13 s with its replay, and the other sites lost their leases | The replay budget counted rows and string lengths only | Numeric work is charged by digits. The origin offers no replay after 500 ms of execution |
| Wrong rows | A cursor over 1,500 rows returned 2,000 after its transaction inserted 500 | The rows after the first 1,000 were read through the current write buffer | A streaming result sees the buffer as it was when the query began |
| Wrong rows, and code run as another user | `CREATE FUNCTION lower(varchar)` changed what an existing index, check or view calls | Calls are stored by name | Such an overload is refused |
| Wrong value | `currval('s'), nextval('s')` gave 2, 2 when the statement moved to a worker | The abandoned attempt had changed `currval` | `currval` and `lastval` start on a worker |
| Duplicate sequence values | An insert was replayed after `TRUNCATE ... RESTART IDENTITY`, with its old value | The captured value was tagged by the sequence alone | The tag includes the generation, so the replay gives 40001 |
| Unreadable table | `ADD COLUMN c regclass DEFAULT 't'` | The value for old rows is stored as text, which needs a session to resolve | Such a column rewrites the table |
| Replay differs from the first execution | Any statement after `SET CONSTRAINTS` | The modes were not captured | These statements are not replayed |
| Privilege escalation | Drop a role and create an administrator with its name | Sessions held names | Sessions bind names to OIDs, checked at each statement and at COMMIT. A login checks the verifier again after the exchange; that part has no test |
| Leak | 40001 named a key of a table that the role could reach only through a `SECURITY DEFINER` function | | The key is shown only with `SELECT` on the table |
| Leak | On a loopback admin port, `/hot-rows` showed keys to any user of the machine | That port needs no password | The keys need the monitor password |
| A client misses its own commit | OD001 at the first statement of a retry, then a read at a third site that lags | Only OD001 at delivery waited for the client's other sites | The session resolves the request first, which waits for them and takes one commit latency |

Rejected: failing a statement for too many notices, because a migration that logs each row works in PostgreSQL; and
reading all of an open cursor before each write, because its size has no bound.

## Suspicions that were wrong

- **A stack overflow on the apply thread** would stop every site for good. About 30 attempts with nested calls, plans,
  JSON, records and regular expressions either succeeded or met a deterministic limit.
- **Reused RocksDB iterators** change their upper bound in place, and the store's model test forces no flush. A separate
  comparison with a sorted map, over flushed files with range deletions, in both directions and read modes, matched in
  all of 131,398 scans.
- **The store could get ahead of the log**, since the apply thread reports each entry as durable. Uniform delivery waits
  for the local fsync.
- **The log.** A recycled segment gets a new salt and is synced before the manifest names it. A failed fsync is never
  repeated: the records are written again to a new segment.
- **Datagrams.** Each direction of each connection has its own random secret, so no nonce repeats under a key. A replayed
  packet is dropped by its fragment number.
- **Privileges.** About 30 statements by a role without privileges were refused or showed nothing. No catalog has a
  verifier, a backup's name cannot leave its directory, and the status page assigns only text.

# Second audit

## What was checked

| Subject | Source | Result |
| --- | --- | --- |
| Start-up, multi-host URLs, protocol negotiation | libpq's `fe-connect.c` and `fe-protocol3.c`, PostgreSQL's development branch of August 2026 | One fault, below. `target_session_attrs` reads `in_hot_standby` and `default_transaction_read_only`, which are reported. NegotiateProtocolVersion carries the whole version number, as libpq demands |
| Buffer ownership, back-pressure, TLS | Netty: `netty-transport` 4.2.21; `SslHandler` of 4.2.8, because the repository had no sources of that module for 4.2.21 | No fault. Writes that wait in `SslHandler` count toward writability. With auto-read off it reads only until one message is decoded. A failed void promise reaches `exceptionCaught`. Only the event loop turns auto-read off, so no delayed clear can cancel a later read |
| fsync | fsync(2); `durable_rename` and `data_sync_elevel` in PostgreSQL's `fd.c` | No fault. Every rename follows an fsync of the file and precedes one of the directory. No failed fsync is repeated on the same pages |
| Lexer, expression and query parsers, planner | PostgreSQL 15, on 369 statements written after reading the code, aimed at its shortcuts | Five faults, below. The statements that agree are now `planner_edges.sql` and `records_and_constraints.sql` |
| COPY's text, CSV and binary readers and writers | PostgreSQL 15, on 60,000 random text and CSV inputs under 13 sets of options, with the output of each; the binary format was only read | One fault, below. The other differences are the documented leniencies, a backslash as the last byte of the input, and a header with an unbalanced quote, which Ordo refuses |
| Savepoints, cursors, deferred constraints, settings, time zones | PostgreSQL 15, on one psql script | Only refusals, and differences that are now documented |
| Functions on dates, text, JSON and arrays | PostgreSQL 15, on 81 statements of about ten calls each | The same |
| PL/pgSQL, routines, DDL | PostgreSQL 15, on 79 statements | No wrong result |
| Paced deletion of SST files | RocksDB's `file/delete_scheduler.cc`, of an older release than ours | No fault. It truncates only a file with one link, so checkpoints and backups keep their content. Ordo lists only checkpoint and download directories, never the store's, which may hold `.trash` files |
| The changes from d9158f9 to f49a3f4: range cache, leases, outbox, apply pipeline, elections, log tail | The code, against the invariant and the promises; read, not tested | No fault |
| Three new tests that were loosened after they first failed | Each run with its fix removed | All three still fail then. The misses are in [failover](../decisions/failover.md) and [flow control](../decisions/flow-control.md) |
| Restoring a dump, with atomic COPY | `pg_dump` of PostgreSQL 15: 126 MB, two tables of 500,000 rows, a foreign key | It took 37 s on three sites. A join's count and checksum equal PostgreSQL's |
| Rolling upgrade from d9158f9 | Three sites at 1,000 updates/s, with one site taken back to the old build on the way | The cluster version stayed 1 until the last site ran the new build. The digests and the benchmark's checks agreed |

Not checked again: pgjdbc, and RocksDB's source on flushes, checkpoints and native memory. Only Ordo's use of them was read.

## Faults found

| Effect | Reproduction | Cause | Fix |
| --- | --- | --- | --- |
| Wrong rows | `count(b.*)` after `a LEFT JOIN b` counted unmatched rows; `json_agg(b.*)` gave objects of nulls | `b.*` as a value was a row constructor | It is the whole row, null where the join has no match |
| Wrong rows | A matched row of nulls from a subquery counted as unmatched | Only a table had a marker, its key | The nullable side of a join gets a marker slot |
| A skipped update | `ON CONFLICT DO UPDATE ... WHERE t <> excluded` did nothing if a column was null; `x JOIN y ON x = y` lost rows; `row IS DISTINCT FROM NULL` was false for a row of nulls | Whole rows took the field-by-field rules of row constructors | They compare as records |
| A view with other arguments than its text | `CREATE VIEW ... count(p.*)` failed | The stored text expanded every star | Only a star in a list is expanded |
| Wrong value | `sum(random()) = sum(random())`; `WITH RECURSIVE p AS (SELECT * FROM a), a AS (...)` read the table `a` | Volatile aggregates were shared; later names were not in scope | They are separate; the reference raises 0A000 |
| A failed connection during a rolling restart | A login that ends after the drain has begun | 57P03 came after AuthenticationOk, where libpq gives up instead of trying its next host | It comes before |
| A row lost in a load | `COPY ... HEADER` of a file that starts with a blank line | The blank line was skipped, and the first row taken for the header | A header after a blank line must name the columns |
| Half a load after an error | A COPY of over 32 MiB | It committed in parts by default | [Staging](../decisions/copy-in-parts.md) |
| Any user stalls all sites | `count(body::jsonb)` over 8,000 rows, on a state where the origin saw none | Casts, comparisons, aggregates and large expressions were free in replay | A work budget, below |
| Any user exhausts a site's heap | 450 KB of `[1e131071, ...]` as `jsonb` expands to 2.7 GB; `string_agg` as a window function is quadratic | Results were charged once they existed, or never | Whatever can grow far beyond its input reserves memory as it grows |
| Leak | The salt of an unknown user differed between sites | Each process drew its own key | The key is the monitor password, the one secret that all sites already share. A verifier as the key would have allowed an offline attack on an administrator's password |
| A mistyped id looked like success | `SCHEMA CHANGE CANCEL 123456` | | 42704 |

## A newcomer's path

On a fresh clone of ae6155d with an empty Maven cache, `./ordo demo` passed its checks in 178 s on 32 cores and in 285 s on
2, including the build. The machine was busy, and the latencies were seconds. The documents' commands for the local cluster,
the benchmark, histories, the ledger example, packaging, installation, backup, import, membership, one fault test and one
simulation seed all succeeded. Not run: those that need root or systemd, the nine-site fault tests, the 40 GB scripts, the
long simulations, spin, sqllogictest, the store's benchmark and `./ordo test`.

The demo at its peak on an idle machine of 32 cores, three runs of each commit in turn, in ms:

| | d9158f9 | 315634b |
| --- | --- | --- |
| Updates, p50 | 113, 113, 116 | 110, 110, 111 |
| Updates, p99 | 135, 135, 140 | 133, 136, 155 |
| Reads, p50 | 0.43, 0.45, 0.47 | 0.42, 0.43, 0.46 |
| Reads, p99 | 2.0, 2.2, 2.9 | 6.5, 20, 88 |
| Reads, p99, while a site is killed and restarted | 5.2, 6.8, 7.9 | 169, 175, 335 |
| Processor time of the whole demo, s | 1,837, 1,910, 2,117 | 1,494, 1,521, 1,665 |

The reads' tail became worse. Both the sites and the load generator changed in between, and these runs do not separate them.
[Later runs](../decisions/request-path.md#the-total-over-baseline) traced it to the generator, which is corrected.

## The work budget

Charging each consumer, as the first audit did for strings and numerics, misses whichever one is forgotten. The budget
instead charges at the source: every expression node charges the size of the value that it yields, which bounds any
consumer that is linear. The few that are not (searches, regular expressions, arithmetic) add their own charge, and those
that take constant time (subscripts, `->`, `cardinality`) skip it. Measuring a value is itself linear, so only replay does
it: in a first execution it would make a loop over an array quadratic.

Planning cannot be charged to a replay, because whether a plan is cached differs between sites. Constant folding has its
own budget for each plan, past which expressions are left to the execution.

All of these change what some replay decides. `SemanticsVersion` names each change, replay follows the cluster version,
and plans are cached by version. `ReplayVersionTest` runs the same statements under both.

## Left as it is

- Keys that collide in a hash table of arrays or records cost quadratic time, within replay's 1 MiB of memory.
- A parameter is decoded outside the site's memory budget. Its size is in proportion to its message, because an exponent
  may add only 400 digits there, and large messages together are limited to a 32nd of the heap.
- In the transaction that creates or restarts a sequence, a rollback to a savepoint takes values back, unlike in PostgreSQL.
- `Execution` and `SessionValueContext` share two delegating getters, and `ImportContext` and `TestDatabase` three that
  return constants. They are an interface's methods, with no logic to share.

# Third audit

Release 0.2.0 commits many transactions that 0.1.0 aborted: beside DDL, after a filtered scan, on a snapshot that has moved
forward. Each rule has tests of its own, but the faults lie in their combinations.

## A serial oracle

`SerialEquivalenceTest` interleaves random queries, updates, migrations and online schema changes at four sites. It then runs
the committed transactions one by one, in commit order, on a fresh database, and compares their results and the final state of
every site. A new rule of certification needs only a line in `RandomStatements`. `-Dserial.seedCount` sets the length of a run.

It found one of the faults below. The other faults of certification were found by reading, and need a coincidence that its
statements did not produce.

## What was checked

| Subject | Method | Result |
| --- | --- | --- |
| Certification, replay, filtered scans, snapshot advance, escrow columns, DDL beside writers, advisory locks, request ids | Read; 560 seeds of the serial oracle, 120 of them with each replay's charged cost added to the digest | Five faults. The costs were equal at all sites |
| Skipping an entry | Read, with the history of its case in `ApplyPipelineTest` | No fault. The case kept all of its assertions when it changed, and gained one |
| The Java reader of table files | RocksDB's source, at 11.14 instead of our 11.8: zeroed sequence numbers and range tombstones, ingested files, the order of live files, the flags of a block's footer, deletion under a reader, checksums | No fault |
| Value compression | A round trip of 53,400 random values under 178 models | No fault |
| Replicas, archive, restore, backup, state transfer, the change stream and its privileges, staged writes, timestamp order | Read | Three faults |
| A restart after a failed fsync | Each caller of fsync, given that Linux keeps the lost pages readable and marks them clean | Two of those three. The log already writes its unsynced tail again |
| pgjdbc | Its source of December 2026: preparing again after an error, choosing a primary, command tags, parameter status | No fault |
| The extended protocol | PostgreSQL 15, on over 1,100 random message sequences | Differences in error codes and their timing |
| Adaptive plans | PostgreSQL 15, on 17,000 random queries over skewed tables | No wrong result. Two exceeded a timeout of 3 s |
| Triggers and deferrable keys | PostgreSQL 15, on 14,000 random statements | Two faults |
| Cursors whose functions write, with savepoints | PostgreSQL 15, on 9,582 random statements | No difference |
| Spilled sorts and aggregates | PostgreSQL 15, on 21 queries over 400,000 rows, with keys that are equal in different representations | No difference |
| Moving a session to another event loop | `netty-transport` 4.2.21: cached executors, pending reads and writes, a close without a registration | No fault |
| Operators, functions and casts | PostgreSQL 15, on 35,826 expressions with edge values | Beside the documented differences and the locale, only the leniencies below, `avg` of `-0`, and `right` at the least integer |
| 0.1.0 and 0.2.0 in one cluster | Both releases' results for 35,827 expressions over the replayable overloads, 1,081 statements of the comparison tests, and the row order of 2,500 random queries; a forced replay of the differences; the changes of the parser and the binders | One fault, in nine forms |
| The same cluster under the serial oracle's statements | 21,000 statements within the subset, and 27,000 of any kind with replay off, from nine concurrent clients | Equal rows at all sites. Outside the subset, the upgraded sites stop, as documented |

Not checked again: libpq's source, and the rest of Netty's.

These fault scenarios ran as three sites of real processes, at 100 updates/s on a shared and busy machine. Each passed all
checks at its first run.

| Scenarios | Attempts | Longest stall, ms | Longest answer, ms |
| --- | --- | --- | --- |
| `full-disk`, `stalled-disk`, `schema-change-full-disk` | 17,121 | 180 | 1,687 |
| `rejoin-kill-all`, `rejoin-pause-joiner`, `rejoin-kill-joiner`, `pause-minority`, `overload` | 77,095 | 192 | 1,472 |
| With three replicas and a consumer of the change stream: `replica-kill`, `replica-kill-upstream`, `replica-pause-upstream`, `replica-pause`, `replica-wipe`, `isolate-minority`, `kill-all` | 133,894 | 932 | 1,471 |

The workload of `overload` was replaced after it failed on 2 cores. There, the old one made only one site of three refuse
updates, under the old congestion controller as under the new. The new one has the same limits and assertions, and passed.
Each of the three ran once.

## Faults found

Only the fault of the state transfer is in 0.1.0.

| Effect | Reproduction | Cause | Fix |
| --- | --- | --- | --- |
| Sites diverge during an upgrade | A replay of `JOIN ... USING (id) AS j`, `extract(julian ...)` or other SQL that 0.1.0 rejects | The frozen log covers only SQL that the old release accepts, so new syntax had no gate | It is replayed from cluster version 3 |
| Not serializable | `DROP ... IF EXISTS` committed after another site had created the object | DDL that changes nothing left no read of the catalog | It records one |
| Wrong rows | A read-only transaction waited for an advisory lock whose holder rewrote a table, and then counted no rows in it | The snapshot moved forward, but the plan stayed | A change of the catalog causes a new execution, or 40001 |
| Wrong rows | A query of the catalog before the lock stayed valid after the holder's DDL | The move of the snapshot ignored reads of the catalog | The same |
| An index lacks a row | A migration builds an index and inserts a key that another site inserts and deletes meanwhile | Catching up with the changed keys dropped the migration's own entry | The migration's version of a row takes precedence |
| A replay misses rows | A routine runs one filtered statement twice, with different arguments | The second execution counted as the outermost scan too | Only the first does |
| A restore lacks commits | `--to-time`, when one site's clock was fast | The restore ended at the first later timestamp | [`TimeSearch`](../../docs/guides/archive.md) compares the sites' clocks. It has a unit test only |
| A damaged archive | The archiver restarts after a failed fsync | It synced the same clean pages again | It writes the last segment again. No test, because lost pages cannot be injected |
| A damaged store | An fsync fails during a state transfer | It was retried like a network error, and the checksums read the page cache | The download ends. No test, for the same reason |
| All sites stop | An internal error of the executor, in a predicate read or a migration's new constraint | Only replay caught such errors | They end that transaction. No test, because no such error is known |
| A trigger does not fire | `UPDATE OF` a generated column | Only assigned columns counted as updated | Generated columns count with their sources |
| Wrong value | `pg_trigger_depth()` under a cascading foreign key | Actions did not count as triggers | They count |

## Left as it is

- An `UPDATE` or `DELETE` of no rows succeeds in a read-only transaction. PostgreSQL raises 25006.
- `ON CONFLICT DO UPDATE` updates a row that the statement's own trigger has changed. PostgreSQL raises 21000.
- `TRUNCATE` and `ALTER TABLE` succeed under the transaction's open cursor, which keeps its rows. PostgreSQL raises 55006.
- Some invalid input is accepted: `time 'Jan 5 2024'` is 20:24, and `interval '2024-1-5'` has a value. A fix changes the replayable subset.
- No test finds new syntax that lacks a `denyReplayBefore`. Only a comparison with the previous release does.
- `ordo_set_replay(false)` does not keep certification from evaluating the conditions of predicate reads and new constraints.

## Design review

The changes since `601185d` were searched for repeated lines and expressions, unreferenced members and non-standard names, and most
classes added after `04952cf` were read. No unreferenced method or class was found.

| Finding | Outcome |
| --- | --- |
| "An array's element type, or the type itself" stood over 20 times | `SqlType.scalarType` |
| Five factories of error 22023, two checks of `CREATE` on the database, two version checks, two readers of a storage id | One each |
| A feature below its cluster version gets 55000 (triggers, replicas) or 0A000 (publications, slots, role options) | Left. One SQLSTATE would be better |
| `Role` and `Table` repeat all components in each `with` method; two cursors and two results repeat their forwarding methods | Left |
| `Site` and `Replica` wire the engine's threads separately | Left |
| `OriginContext`, at 610 lines, is the largest file | Left |
| `DiskSpillSpace` and `SortedRuns` are an external sort of our own | Left: the merge must be stable and charge the statement's budgets |
