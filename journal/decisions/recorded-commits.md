# Recorded commits: migrations in the change stream

Release 0.3.0 reduced a transaction with DDL to net writes under its final schema. Twelve classes then invented a history that a subscriber might accept:
they guessed its constraints, made up temporary values, and refused what they could not express. Nine known issues came from that, and four of them were silent.
The origin had the real history all along, in its write log.

## Who builds the records

Only the last option was built.

| Option | Finding |
| --- | --- |
| Send the whole write log, and let the state machine follow the catalog | The apply thread loads a catalog and encodes all published tables after each DDL statement, at every site. It also applies each intermediate rewrite and range deletion, which has [stalled all sites](../bugs/many-truncates-stall-all-sites.md) before |
| A section of the commit with segments, beside ordered writes | Sections are not chunked, and rows in storage that the transaction later drops need a second path |
| The origin encodes the records, beside the net writes | Chosen. The state machine copies bytes, and reads no old row. Such a transaction is never replayed, and has read each row that it replaces, so the origin's old rows hold at the commit |

The records travel as writes of keys that only order them, so limits, memory accounting and chunks needed no change. The price is that a migration's published
rows are in its payload twice, while a slot exists. Without one, nothing is recorded, and the absence of slots is certified. Other transactions are captured from their writes as before.

An update of the primary key was a deletion and an insertion, which reset a subscriber's own columns and was lost under `publish = 'update'`. The unused fourth
kind of write now marks that deletion, so no payload grows.

## What a subscriber cannot follow

PostgreSQL's own stream is silently wrong there. Behind PostgreSQL 15, after `ALTER p TYPE int USING p * 100, ADD x float8 DEFAULT random()`, a subscriber kept (4, NULL) for (400, 0.21) and logged nothing.

| Option | Finding |
| --- | --- |
| Refuse the DDL | A consumer would block the application's migrations |
| Send a rewrite as updates | That needs the deleted code |
| Stop at all DDL | A widened type or a new nullable column would need an operator |
| Split the transaction at the DDL | Every migration could be followed, but transactions would no longer be whole |
| Stop where values change, a name is reused, or a full identity changes | Chosen |

A stop after a transaction is a transaction of its own, or the consumer would confirm it with the changes. `pg_replication_slot_advance` was rejected as the way to resume,
because it also skips what the consumer has not yet stored. Former names are stored, since `DROP` and `RENAME` usually come in separate transactions.
DDL messages need an option of their own, so that consumers which already pass `messages` get nothing new.

## Checks

| Check | Result |
| --- | --- |
| 200 seeds of 100 random transactions, compared with PostgreSQL 15's pgoutput for two publications | 198 streams were equal. Two seeds ended early, because Ordo refused to rename a label that a default contains |
| A PostgreSQL subscriber that runs the DDL as late as it can, 2,000 random migrations | It never had wrong rows. 76 migrations needed a new copy, each after an error |
| The same with the stops disabled | 6 of 10 seeds failed |

The comparison treats a table without a replica identity as one with the full identity, which is a documented difference.

Wrong guesses:

- A conversion that changes no stored value seemed harmless. In 4 of 12 seeds, a subscriber ran such a `USING -id` late, and negated the rows that had arrived since. Only casts are now judged by their values.
- A recorded commit seemed to always write the catalog. After a rollback of its DDL it does not, and a site that had staged its chunks stored the records as rows.
- The version at the commit seemed to decide. A transaction that began before the finalization has no events, so it now gets 40001.

## Cost

Three sites with a slot on one machine, at load averages of 100 to 145. These are single runs, so only the sizes and large ratios mean much.

| One transaction | 0.3.0 | Recorded |
| --- | --- | --- |
| TRUNCATE, and 200,000 insertions | 7.4 s, 23 MB of stream | 4.6 and 9.5 s, 23 MB |
| A type change of those rows | 4.5 s, 24 MB | 6.4 and 7.4 s, under 0.01 MB |
| 1,000 times: create a table, publish it, insert a row | 9.4 s, 0.01 MB | 12.2 s, 0.7 MB |
| Then 2,000 times: TRUNCATE, insert a row | 1.9 s, under 0.01 MB | 5.3 s, 1.1 MB |

The origin lists the published tables after each DDL statement, on the session's worker. While that took quadratic time, the last two rows were 17.9 and 13.4 s.
A profile of the last row in one process explains the rest: its commit takes 2.4 s of CPU, or 1.2 µs for each published table and DDL statement.
Listing the tables is 69% of that, and comparing them 21%. No other session or site waits for it, so the list was not made incremental.
