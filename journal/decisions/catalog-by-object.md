# Certifying the catalog by object

## Problem

Every statement read one version key. So any two schema changes conflicted, and each made all sales in flight replay with cold plans, until the
entry's budget ran out. Three imports through staging tables in separate schemas failed 9 or 10 times of 15. They now fail 0 times.

## What a commit carries

Only the last option was built. The others were judged by their cost, not measured.

| Option | Finding |
| --- | --- |
| The used oids in every commit | A one-row update grows by about 2 bytes, and a function by one for each object |
| A Bloom signature | It is larger than the version reads of a short sale, and false positives replay |
| The state machine searches the statement's text for changed names | Dynamic names make that unsound |
| DDL announces itself first, and only then do commits list objects | Each DDL statement takes another commit latency |
| A short commit lists nothing, and depends on the tables of its keys and on all shared objects | Chosen. The origin checks that this covers what it has used, and otherwise sends the list |

DDL looks objects up through a tracking view of the catalog, so a new command is safe by default. The searches of DROP for dependents would have made
it conflict with everything. Instead each change invalidates "the users" of every object that it has looked up, and a change of an object depends on that key.

The state machine derives the invalidated keys from both catalogs. The origin cannot: a name that it creates may hide an object that is newer than its snapshot.
The log keeps 50,000 keys, and an older snapshot conflicts as before.

## Ids

Concurrent DDL needs distinct oids and storage ids. Striping them by site needs no message, but it lengthens the keys of a schema with over about 14
tables and indexes by a byte. So sites reserve blocks through the order, and site 1 owns the first.

Wrong guess: a simulated client could wait for its block by running the event loop inside its own event. An outer wait then cannot end before an inner one,
and half of the seeds exceeded the bound of 3 s. The simulated client now repeats its statement.

## Left

A reader of `pg_catalog` still depends on the whole catalog, so a migration that introspects aborts beside any DDL. Running its catalog queries again on
the merged catalog would resolve that. A change of a role that owns objects [invalidates everything](../bugs/enum-or-role-change-aborts-unrelated-transactions.md).
