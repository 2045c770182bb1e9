# Independent check of the upgrade from 0.3.0

A model that wrote none of the code ran unchanged builds as separate processes on one machine, beside 0.3.0 (ad6e011f) and PostgreSQL 15.
The load average was 60 to 140 on 32 cores, so times are only indicative. The scripts are not part of the project.

## Finds

| Find | Cause | State |
| --- | --- | --- |
| After the finalization, an index missed a row, and a unique one accepted a duplicate. Another was never rebuilt | Each index that calls a routine was rebuilt with the default `search_path` and in UTC | Fixed, and verified at 99472aa7 |
| With 5 million rows, no insert or lookup completed during a rebuild of 31 s, or of 42 s in a second run. There an insert took 50 s instead of 10 ms, and got 40001 | The finalization emptied a unique index whose function had not changed, and each statement then scanned the table | That index is kept at 99472aa7. One with `substring(v from '@(.*)$')` or `regexp_replace(v, '\+.*@', '@')` is still emptied, although 0.3.0 has built it |
| A subscriber silently stored 2.35 for 2.3456 after `numeric(8,2)` became `numeric(10,4)`. Six other pairs of types had the same fault | The stream stopped only if the text of stored values changed | Fixed, and verified at 179e7373 |
| A view of 0.3.0 with `string_agg(DISTINCT v::text, ',' ORDER BY v)` failed. Without the cast, its dump did not restore | The analyzer and the deparser treated the implicit cast differently in the two positions | Fixed, and verified at 99472aa7 |
| Dumps with `NULL::record` in `VALUES`, or with the alias of a `USING` join, failed or changed a field name | The deparser | Fixed, and verified at 99472aa7. A view of 0.3.0 that locks such an alias no longer breaks the dump, but gets 0A000, as in PostgreSQL |
| A generated column could use its table's whole row | A missing check | Fixed, and verified at 99472aa7 |
| `RETURN 'a'` in a function that returns an enum did not follow `RENAME VALUE` | The literal was stored as text | Fixed for new routines. A later fix for migrated ones has only its own test. PostgreSQL refuses that function |
| A view of 0.3.0 with `a.*` in a subquery, where `a` is an outer table, fails with 42804 or keeps a wrong column | 0.3.0 stored the columns without `a.`, so an inner table could capture them | Not fixed. New views are right |

Once, at 970cdbe3, a `CREATE INDEX` across the finalization got 55000 (`has rows left to process`). The other three runs did not repeat it.

## Upgrades under load

Three sites had 26 clients. They ran replayed calls, transaction blocks, row and advisory locks, request ids, an escrow column, upserts on a
unique function index, and DDL. The sites were upgraded one by one, one of them after SIGKILL, with `verification.delay = 200ms`.
A PostgreSQL subscriber was disabled from before the last upgrade until after the finalization.

Each run compared the acknowledged and refused transactions with the rows, balances with the ledger, and indexes with their tables. It then compared all
rows between the sites, the subscriber, and a restore of a 0.3.0 backup with the archive. All checks passed, and no site was quarantined.

| Commit | Further faults | Transfers and sales |
| --- | --- | ---: |
| 970cdbe3 | One site and then all go back to 0.3.0 after SIGKILL, and all are upgraded again | 19,982 |
| bd2f8cfb | A site is down across the finalization | 21,240 |
| bd2f8cfb | All sites are killed within 1.5 s after the finalization | 18,455 |
| dda2e55e | A site is down across the finalization, and returns with an empty disk | 19,534 |

## Other runs

| Commit | Run | Result |
| --- | --- | --- |
| bd2f8cfb | 21 sessions with transactions, cursors, prepared statements, locks or request ids across the finalization, at one site | Right results, or 40001 |
| 36012e02 | Three sites and a replica under TRUNCATE, rewrites, index builds and large COPY, with two state transfers and a forced recovery | Hundreds of verification passes, and no quarantine or halt |
| 970cdbe3 | 17,296 statements of PostgreSQL's regression suite, on a new and on an unfinalized site | Where 0.3.0 had matched PostgreSQL, one type change gets 0A000, two errors have another SQLSTATE, and two results depend on the clock |
| 36012e02, bd2f8cfb | 3,150 tables, views and standard bodies that 0.3.0 made from that suite, through the upgrade and a dump | The finds above. The dump of `VALUES (n.*)` for a table without columns does not restore, and neither do some views that 0.3.0 had accepted but could not run |
| dda2e55e | The same again | Four differ: the view with `a.*`, the one that locks a join's alias, that `VALUES`, and `FOR UPDATE` in a read-only transaction, which now gets 25006 |
| dda2e55e | 199 random migrations with a PostgreSQL subscriber | 170 equal, 26 stopped with an error or asked for a new copy, 3 refused for a NULL, and none wrong |

## Not tested

- Replicas, partitions, wide-area delays and a staged COPY during the upgrade.
- Data that 0.1.0 or 0.2.0 has written.
- Subscribers with renamed tables or enum labels, several tables in one migration, or the binary format.
- `SCHEMA CHANGE REBUILD` from a client.
- An outdated unique index on over 16 million rows. By the code, each insert then exceeds the memory limit of a statement.
