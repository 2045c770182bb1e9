# Catalog loads, large transactions and stuck entries

All times are from a shared machine whose 32 cores were busy.

## Catalog loads

The catalog's version names only the changes of the last statement, so a transaction of two DDL statements made every site
decode all objects, in each of two caches: 10 s stalls with 4,000 tables. Listing a whole transaction's changes would have
changed the format, and still missed a site that skips a version. Instead one cache keeps each object's stored bytes, and a
load without a cached parent compares them and decodes only what differs. With 349 such migrations in 60 s, the slowest
unrelated update took 115 ms, against 93 ms without. A transaction that creates thousands of objects is still decoded at once.

## Large transactions

A site held all chunks and all of their writes at once. It now reads one chunk at a time, and three concurrent transactions
of 240 MB commit on budgets of 2 GB. Each site also declares its heap in the order, and an origin refuses a transaction of
over a third of the smallest. A site that restarts with a smaller heap is not covered until it has declared that.

Its writes are now [staged ahead of the commit](write-path.md#large-transactions).

## Skipping an entry

| Option | Verdict |
| --- | --- |
| A command in the order | A stuck site never reaches it, and another may apply the entry before it sees the command |
| A setting at each site | One site that has applied the entry and acknowledged a commit would be outvoted |
| The setting, and a durable vote that a site casts only directly before the entry | Built first, and wrong. A crash loses up to 30 s of unflushed rows, so every site stops before a mistyped, acknowledged entry too |
| The same, but only for the entry on which that site has recorded a crash or a stall | Chosen. All sites must vote |
