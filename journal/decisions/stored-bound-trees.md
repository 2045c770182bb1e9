# Definitions are stored as bound trees

## Problem

The catalog held views, defaults, checks, index expressions and standard bodies as text. Each schema change searched that text for
substrings, bound the matches before and after the change, and rewrote them. Of the journal's bugs, 54 came from this (model-labelled).
A correction of a function could not be made at all, because nothing told an old definition or index from a new one.

## The stored form

| Option | Result |
| --- | --- |
| Text with oids in place of names | Not built. Overloads and literal types would still follow the analyzer of the day |
| Trees that are decoded with their catalog object | Not built. A tree embeds enum labels and row types, so each change of a table would decode its users again. The change stream also decodes a table without the rest of the catalog |
| **Encoded bytes, decoded for each plan** | Chosen. Types are oids, and the dependencies precede the tree, so DROP needs no decoding |

The codec writes record components by reflection. `BoundTreeFormatTest` freezes their layout.
A value of `pg_node_tree` is a reference to the catalog, so that the codec never reads a client's bytes.

A row that is built by position depends on all columns of its type, and gets nulls for later ones. PostgreSQL lets such a column be
dropped. That would need column ids in constants and casts, for a rare case that now fails with 2BP01.

## Printing

The deparser follows PostgreSQL's layout, and `printed_definitions.sql` compares the texts. `ALTER COLUMN TYPE` prints an expression and
analyzes it again, as PostgreSQL does. `RoundTripTest` prints and analyzes every tree of the comparison scripts. It found one change of
meaning in the first version: nested rows with nulls were compared field by field after a restore.

PostgreSQL's own dumps differ after a restore for `IN` on a `varchar`. Ordo prints both trees alike.

## Old text

Until the finalization, release 0.3.0 executes all DDL, so the stored bytes are its own. The new engine binds old text lazily, once
for each catalog version. The migration stores those same trees, so reading and migrating cannot disagree.

The check made a view and a standard body of each query of the comparison scripts, on a running site of each release. It compared their
rows under 0.3.0, before and after the finalization, and after a dump and restore. It found two wrong guesses:

- The reader tolerated ungrouped columns, although no release did. A body that had always failed returned arbitrary rows.
- A literal that old bodies parse in each session was printed as a constant, so a restore fixed its time zone.

## Bodies of unknown form

Releases 0.1.0 and 0.2.0 stored standard bodies like strings. Binding them all would break a string that serves one schema for each tenant,
and leaving them lets a caller's search path redirect a standard body. Both are silent. A call is now refused exactly where the two
readings differ, and a view lists the routines. This breaks such tenant functions until they are defined again, if their own schema has the same tables.

## Outdated indexes

| Option | Result |
| --- | --- |
| Verify at the first use | Tried in 0.3.0: 5.4 s in place of 12 ms for that query, and duplicates were still accepted |
| Rebuild inside the migration | Not built. It would stop all commits for a scan of each table |
| Keep the old index until the new one is complete | Not built. Maintaining it needs the old functions |
| **Empty it, and fill it with the steps of an online change** | Chosen |

Meanwhile a unique index searches the table for each key that has no entry, once for each statement. That search needs no read set,
because every later writer of the key writes its entry. 

The first version rebuilt every index that calls a routine, in UTC and with the default search path. An independent test showed that this
breaks correct indexes: an IMMUTABLE wrapper of `timestamptz::date` got other keys, and an unqualified call found a namesake. With 5 million rows, inserts also stalled for 31 to 42 s. Now a body is
searched for the corrected functions. An automatic rebuild computes each key in two distant zones, and stops if they differ or if a name is
in several schemas. The index then stays exact through scans, until a client rebuilds it.

Three sites on one crowded machine rebuilt a unique index on a PL/pgSQL function of 200,000 rows beside three clients, once in each case,
and before the check of the zones was added. No read was wrong, and no duplicate was accepted.

| Case | Rebuilt after | Median lookup and insert: before, during, after |
| --- | --- | --- |
| No fault | 4.3 s | 4 and 10 ms; 822 and 738 ms; 5 and 14 ms |
| The rebuilding site is killed | 24.7 s | 13 and 24 ms; 334 and 265 ms; 3 and 9 ms |

## Names in parameters

An earlier attempt recorded Bind's lookup as an operation, which no re-execution could repeat, so unrelated DDL caused 40001. A lookup is
now a function of the catalog with its result. The commit checks it in its snapshot and certifies the object. After a conflict,
the re-execution checks it in the new catalog.
