# Online index builds and validation

[Builds](builds.md) have since replaced these steps for most changes.

## Problem

`CREATE INDEX` as one transaction reads the whole table. On a large table it exceeds the transaction limits and stalls
apply at every site. On a small, busy table it never passes certification.

## Design

Three kinds of ordinary transaction: start, step and finish. Systems whose nodes cache the schema under a lease need a
delete-only state before the write-only one, and a wait between states. Here every transaction has the catalog version in
its read set, so a writer with the old schema cannot commit after the start, and one intermediate state is enough.

The steps are SQL statements (`SCHEMA CHANGE STEP`), and their progress is a replicated row outside the catalog. So a step
can be replayed like any autocommit statement, and any site can see that a change was abandoned.

| Option | Why not |
| --- | --- |
| Each site builds the index from its own snapshot | The state at a seqno would no longer be a function of the order alone, and a rejoining site would need the build's state too |
| Steps write entries without a read set, and a second pass removes stale ones | No conflicts, but twice the reads, and a stale entry of a unique index refuses valid writes meanwhile |
| Writers leave a marker when they change an indexed column, and steps certify against markers | Conflicts only on real changes, but a second write for every writer, and a hot indexed column still starves the step |

None of these was built. Steps record the range that they index. A conflicting step is replayed if it is within the replay
budget; otherwise the next has a quarter of the rows. Each success grows the step by half, up to 10,000 rows. Checks and
foreign keys are validated without a read set: a writer checks any row that it changes.

Cases that need care, each with a test in `SchemaChangeTest`:

- Deleting a row that has no entry yet must not delete the entry of its duplicate in a unique index.
- An update of the primary key can move an unchecked row into the checked range, so it rechecks unvalidated foreign keys.

Inserts at the end of the table could outrun the steps, so the first step records the last key, and the steps stop there.

## Measurements

Three sites with the first three delays of the rail matrix, 2,000,000 rows of about 100 bytes, replay on. pgbench sent
1,000 single-row updates a second to the two other sites. Single runs, on a 32-core machine with a load average of 40 to 75
from other work.

| Statement | Updates | Rows/s | p99 before | p99 during | max during |
| --- | --- | --- | --- | --- | --- |
| `CREATE INDEX` | none | 87,000 | | | |
| `CREATE INDEX` | uniform | 52,000 | 66 ms | 98 ms | 260 ms |
| `CREATE INDEX` on the updated column | 300 hot rows | 58,000 | 60 ms | 74 ms | 114 ms |
| `ADD CHECK` | 300 hot rows | 132,000 | 60 ms | 59 ms | 76 ms |

One step is in flight at a time, so the rate is bounded by 10,000 rows for each commit latency. Several steps in flight
on disjoint ranges would raise it; that was not tried. Nor was a table of the benchmark's full size.
