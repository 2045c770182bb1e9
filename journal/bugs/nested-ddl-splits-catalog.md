# DDL in a function that ALTER TABLE calls was missing from the cached catalogs

Status: fixed

Found by the independent test of clients at 71122c50. Release 0.4.0 has it too.

Symptom: `ADD c int DEFAULT f() CHECK (c > 0)`, where `f` truncates another table, left that table empty. Later rows went to its deleted storage,
and a site that restarted returned other rows than the others. If `f` altered the same table, that lost its rows.

Cause: the outer `CatalogEditor` kept its own version and list of changes. Its next change overwrote the version entry, from which the sites derive their catalogs.

Fix: after nested DDL or `setval`, an editor compares the stored version with its own before each change. It takes over the sequences that `setval` has changed, unless it changes one itself, and otherwise raises 0A000. At its end, a statement raises 55006 if a table that it has changed was changed again.

Failed attempts: refusing `setval` too broke defaults that reserve a range, on a partitioned table or with UNIQUE. Continuing after nested DDL would store the outdated tables that the outer command holds.

Cost: PostgreSQL accepts such DDL on another object. Here the statement must be split.

Test: `NestedDdlTest`.
