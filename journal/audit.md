# Audit of durability, determinism and privileges

The problem: the tests were written by the authors of the code, so they share its assumptions. This audit read the code
without running the fault tests, and tried to break each assumption with a small reproduction. Each fix has a test that
failed before it, unless its row says otherwise.

## What was read

| Area | Read in full | Checked against |
| --- | --- | --- |
| Durability | `log`, `server`, `storage`, `recovery` | RocksDB's wiki on atomic flush; its write path, for `PERSISTED_TIER` without a write-ahead log; its pull requests 5468 and 5883, for an upper bound that changes between seeks |
| Serializability | `statemachine`, `session`, `session.client`, `sql`, `sql.executor`; parts of the planner and of PL/pgSQL | The traps of the design; PostgreSQL's documented behavior |
| Protocol and secrets | `pgwire`, `transport`, `server.status`, `sql.catalog`, `sql.ddl` | pgjdbc's source, for the retry after a changed result type. The other assumptions about the protocol, libpq, Netty and fsync were judged from knowledge of them, not from their sources |

Not read: `broadcast`, the parser, most of the planner, functions, types and codecs, and the COPY formats.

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

## Left as it is

- The replay budget still does not cover all work: casts, comparisons of large JSON values and arrays, and constant
  folding. A statement that is cheap at its origin and expensive on the replayed state can delay all commits.
- Apart from `repeat`, `lpad` and `rpad`, a function's result counts toward the memory budget only once it exists. Many
  sessions that expand small arguments at the same moment may still exhaust the heap.
- If an fsync fails and the process restarts before the records are written again, recovery can take them from the page
  cache for durable. The checksum finds the damage only at a later read. This was not reproduced.
- The salt shown for an unknown user differs between sites and restarts, which tells that the user does not exist.
- A removed site's certificate stays valid, and can fetch a checkpoint.
- In the transaction that creates or restarts a sequence, a rollback to a savepoint takes values back, unlike in PostgreSQL.
