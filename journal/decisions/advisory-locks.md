# Advisory locks as queues in the order

**Problem.** `pg_advisory_xact_lock` read and wrote a key, so it excluded nobody: two sessions got true from the `try` form, and
"lock, count, insert" aborted instead of waiting. A session lock was checked at its origin only, so a holder that was paused for
2 s committed after another session had the lock. Waiters polled, so opposite lock orders waited forever.

**Options.**

| option | why not |
| --- | --- |
| Keep the key, and rely on replay | Right for rows in one autocommit function, and far faster. But a received count aborts, and `try` lies |
| Poll a single-owner row | No fairness, no shared mode, no wait-for graph |
| A FIFO queue for each lock in the state machine | Chosen |

A commit lists the session's tickets. The state machine refuses it if one is gone, and releases the transaction's in the same
entry, so a handover takes one commit latency. A queued request waits, directly or not, for all holders of its lock. The cycle check
thus walks locks instead of pairs of requests, and is linear. It also refuses cycles that PostgreSQL would resolve by reordering a queue.

**Seeing the predecessor.** The snapshot is older than the grant, so it has to move. If the reads so far are unchanged, it is
replaced, even inside a function. Otherwise:

- *Failed:* check the earlier statements with a local replay, read on from the new snapshot, and certify from the old one. It could
  not repair `UPDATE counter; lock`, whose write changes. Review then found it wrong with escrow columns: replay ignores their results, so a
  client could compute a value from the old snapshot while its change was measured against the new one.
- *Chosen:* the origin runs all statements again on the latest snapshot, with their captured values, and compares every result.
  The same code rescues Flyway, whose lock transaction queries the catalog while another connection changes the schema.

Queries that use no object of the catalog are kept instead of repeated, so that a migration sees its predecessor's tables. Until the
snapshot moves, [each read is compared](../bugs/lock-holder-misses-predecessor.md) with the state at the grant.

**Results.** Three sites with the rail delays, 24 closed-loop clients, one lock, "lock, count, insert", no retries. Single runs of
12 s on a shared, busy machine.

| | commits/s | 40001 | commits by site |
| --- | --- | --- | --- |
| 601185d | 14.7 | 95% | 11, 99, 67 |
| Queues | 13.4 | 0 | 67, 60, 56 |
| 601185d, with a hot UPDATE before the lock | 15.5 | 95% | 4, 87, 96 |
| Queues, the same | 14.2 | 0 | 65, 64, 64 |

With each site paused for 2.5 s, a partition and a kill, 1,239 rows got 1,239 distinct counts, without a 40001. The price: a function
that locks and then updates a hot row used to replay at any rate, and now runs at one call for each commit latency.
