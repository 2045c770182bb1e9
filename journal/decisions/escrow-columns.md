# Escrow columns

## Problem

Replay commits a transaction only if its received results are unchanged. An ORM loads every column of the inventory
row, so its checkout received the hot counter: 89% failed on 3 sites, and 98% on 9.

## Options

| Design | Verdict |
| --- | --- |
| Merge at the key-value level: show replay the snapshot's counter, then add the difference to the final row | Not built. It needs no replayable statement, but `WHERE sold < 10` and `WHERE sold = $old` would be evaluated on the old value and silently stop protecting anything. Indexes, generated columns and CHECKs would need a second implementation |
| Adjust only `SET sold = $1`, by the statement's syntax | Not built. `CASE` from a bulk update, `COALESCE($1, sold)` and `excluded.sold` would lose updates |
| Make every write of the column a difference | Not built. `SET sold = 0` would no longer reset it |
| Replay on the current state, leave the column out of the result digest, and capture `(row, v, w)` for each later write | Chosen. Only the received value and the assignment differ from serial execution |

The captured difference can be outdated: `sold + (SELECT quantity ...)` may have another operand at the commit. So
replay evaluates the expression with the column set to `v`, and requires `w` again. Accepting either the same result or
the same difference on the current value was the first idea. It is wrong when two changes cancel out.

The rows that a client has read are taken from the statement's read set. An index-only scan and SKIP LOCKED leave no row
key there, so they count as reads of all rows. Counting too many turns a blind write into a difference. Counting too few
would lose an update.

A required CHECK does not prove the right bound: Django adds `sold >= 0` by itself, and `remaining >= 0` looks the same
and is right. So the declaration also lists the bounds in a notice.

## Measurements

Single runs of 10 s on 3 sites with the rail delays. The machine was shared and busy, with a load average of 100 on 32
cores, so the abort counts mean more than the rates and latencies.

| One row, 24 closed-loop clients, no retry | commits/s | 40001 |
| --- | --- | --- |
| Lock, add, save | 7.5 | 91% |
| The same with an escrow column | 183 | 0 |
| A relative update alone, with one statement less | 286 | 0 |

| 1,000 updates/s, 200 of them sales on 5 rows | sales/s | failed sales | p99 of all updates |
| --- | --- | --- | --- |
| `peak` | 204 | 0 | 138 ms |
| `client-rmw` | 51 | 76% | unbounded |
| `client-rmw` with an escrow column | 202 | 0 | 143 ms |

## What an escrow sale does in addition

On nine machines, one run of `client-rmw` had a p99 12% above `peak`'s. Such a sale never waits for a turn.

| In addition | Change |
| --- | --- |
| One round trip to its own site, and a second replayed statement | None. The apply thread used 0.06 to 0.14 cores in either workload |
| Each site searched its commit for pending writes with streams, twice | One loop for claims, writes and turns |
| Its SELECT counted as a query, which yields to all other work of its event loop | Sessions that mostly update are not deferred |
| The generator gives the sales a second pool, whose sessions commit under once a second. They reach the update loops only after four commits | None. Warm up for 15 s |

The gain is not measured. In alternating runs on three sites at a load average of 50 to 125, `peak` had a p99 of 93, 427 and
448 ms, and `client-rmw` of 146, 139 and 544. No sale aborted.

## Left open

A rollback to a savepoint makes the undone reads unreplayable, so a checkout that undoes an update of the hot row
conflicts as before. A read through a view is certified.
