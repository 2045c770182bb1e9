# The catalog: one version key, and expressions as text

## Problem

Every statement depends on the schema, so a schema change must conflict with the transactions that overlap it, on every
site alike. That must cost a statement next to nothing, and DDL must be transactional.

## One version key

The objects are rows in the replicated keyspace. One key holds a digest chained over all changes, and every statement
reads that key and no other catalog key. Catalogs and plans are cached by its value. A counter would not do: a rolled-back
DDL and the next one would get the same number, and the cache would serve the wrong catalog.

A version for each table would spare transactions on other tables a conflict. It would also put a key for each table, type,
function and role in every read set. Schema changes are rare and replay absorbs most of those conflicts, so we did not
build it. The cost is that `setval`, which has to invalidate every site's reserved values, counts as a schema change.

## Rebuilding the catalog was quadratic

At first each change rebuilt the lookup maps, and each new version was loaded by scanning all objects. That seemed cheap
enough for a few thousand objects. It was not, because one `CREATE TABLE` makes about ten changes and several loads.

Now the maps are persistent (PCollections), and the version key lists the objects that differ from the statement's
starting version, so a site that has that version reads only those. A change to an enum still reloads everything, since
column types embed its labels. System relations keep their rows for the latest catalog: psql's `\d` scans `pg_attrdef`
once for each column.

One site, 2,000 tables with a serial key, a check, a foreign key and an index (4,000 statements). Single runs on a
32-core machine with a load average of 70 to 85 from other work:

| | rebuild | incremental | PostgreSQL 15, fsync off |
| --- | --- | --- | --- |
| create all | 292 s | 38 s | 8 s |
| first `\d` of one table | 4.0 s | 2.4 s | 0.08 s |
| `DROP SCHEMA CASCADE` | 23 s | 7.4 s | not run |

On a warm site, the four quarters of the script took 6.7, 6.5, 5.7 and 5.9 s, so the cost no longer grows. That is 6 ms a
statement, where a single-row insert took 2.2 ms. A repeated `\d` took 0.18 s. The three changes were made together and
were not timed separately. `RENAME` of a table still parses every stored expression: 1.4 s here.

## Expressions are stored as text

The alternatives were a serialized syntax tree or a bound tree. Either would make the tree part of the disk format and
need a printer for `pg_get_expr`. Text needs neither. Names of types, functions, sequences and relations are stored with
their schema, stars are expanded, and a rename replaces tokens at their source positions.

What text cannot do is pin a view's column references. After a change to a table, its views are bound again, and the change
is refused if they would read other columns.

## What comparing with PostgreSQL found

- 34,000 random DDL and DML statements on a few names, with the catalogs compared after each DDL: `VALIDATE CONSTRAINT`
  accepted a unique constraint, and a column with a foreign key to itself could not be dropped. No rows differed, apart
  from the order of ties.
- A `pg_dump` round trip lost the column list of `CREATE VIEW v (a, b)`, and added a pair of parentheses to each check.
- Searching the data directories for a password found it in every site's log. A `DO` block that skips its `CREATE USER`
  changes no schema, so it was sent with its text for replay. Such blocks now get plain certification.
