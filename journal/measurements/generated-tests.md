# Two generated tests, and whether they can fail

Tests of single features had missed most bugs of their combinations. `SerialComparisonTest` and `ShopFailoverTest` combine them on real
processes. [The manual](../../docs/internals/testing.md#generated-tests) describes both.

## How the serial comparison learns the order

No SQL interface gives a commit's position, so each writing transaction inserts a marker row. Both ways to order the markers disturb the system, so seeds alternate.

| Source | What it hides |
| --- | --- |
| A trigger numbers the markers from one row | Nearly every commit conflicts on that row. Certified commits, and those that cannot be replayed, become rare |
| The change stream of the markers' table | A slot makes sites capture changes, so the paths without a capture do not run |

`SHOW ordo.seqno` was rejected: it is the site's position, and one entry holds many commits.
The comparison omits sequences and the values read from escrow columns, which need not be PostgreSQL's. Of `SKIP LOCKED`, it checks only that each
returned row is a match at the transaction's position. The shop checks that no seat is sold twice.

## Planted bugs

Each was planted alone in a copy of e40b7e10, and the test ran once with its defaults. Without them, both tests pass.

| Planted bug | Test | Failure |
| --- | --- | --- |
| Replay does not repeat a statement that read what a replayed one wrote | Serial | Both seeds. Commit 104 returned 24, and PostgreSQL 27 |
| Replay does not compare the results that the client has received | Serial | Commit 16 had other results than in PostgreSQL |
| Certification of a range ignores deleted rows | Serial | A site discarded its rows and refused the comparison's login. So this one was not found by a comparison |
| Stored request ids are ignored | Shop | One payment had two orders, after the third fault |
| Row locks do not conflict, and replay does not compare received results | Shop | One cart had two payments, before the first fault |

## Bugs that they found

| Bug, at cc88ac5e | Effect |
| --- | --- |
| In a transaction with a large scan, the row checksum of a later statement covered a row that the statement did not certify | Without any fault, all sites reported corrupt rows and stopped serving |
| A replay could raise a notice for a statement whose result the client already had | The notice was lost |
| An autocommit statement that ran again at its origin and was then replayed | Its notices were sent twice |

## Mistakes of the serial comparison itself

| False alarm | Correction |
| --- | --- |
| It did not check deferred keys at the end of an implicit transaction | It does |
| It took 55006, for DDL beside an online schema change, as a result | It counts as a conflict |
| A transaction that lost a race on a unique key got 23505, where PostgreSQL first reported its missing parent row | The manual promises that 23505, so it matches any error, but no success |
| A migration got 23503 at COMMIT, for a row that another site had written after its `ADD CONSTRAINT` | That is documented too. The last response of a block is not compared if it is a constraint violation |
