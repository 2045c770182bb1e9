# The change stream: where it is stored, and what a position is

Bookings could not reach other systems. Existing consumers speak PostgreSQL's logical replication protocol, so that was given. A
consumer must also outlive its site. All figures are from a shared 32-core virtual machine at load averages of 30 to 50.

## Where the changes are kept

The order alone is not enough: a replayed transaction's writes exist only while it is applied, and a write does not say whether it inserts
or updates. The options were reasoned, and only the last was built.

| Option | Finding |
| --- | --- |
| Compute them again from the broadcast's log | Needs a second state machine on an old copy of the rows |
| Each site writes a file of net writes | A site that has copied its state lacks the older part. The file needs its own sync, checksums, recovery and disk accounting, and the slots must be replicated anyway |
| The state machine writes them as rows, while a slot exists | Chosen. Restart, state transfer, replicas and `ordo verify` cover them with no further code. The price is that every site stores them |

A position counts bytes, as in PostgreSQL, and not seqnos. So lag queries and the retention mean what operators expect, and each change has
a position of its own, by which Debezium resumes within a transaction. A restore skips at least 2^48 positions.

## What consumers needed

- **The order of statements.** Large and unreplayable transactions were sent as net writes in key order. `UPDATE trips SET id = -id`
  then inserts before it deletes, which violates a subscriber's unique index. With a publication, the origin keeps the original order.
  A transaction with DDL kept it only for the tables that it did not alter, until [recorded commits](recorded-commits.md).
- **Insert or update.** Reading each written row would put disk reads on the apply thread. A certified point read already says whether the
  row exists. The other rows are prefetched.
- **Old schemas.** Each version of a published table is stored until the last change that uses it is deleted. The stored bytes are copied,
  since encoding them again could differ between releases, and so shift the positions.
- **TRUNCATE.** It skips empty tables, but a subscriber refuses to truncate a parent without its children. The stream adds them.
- **Staged loads** publish their rows by swapping storage, which the stream cannot see. Published tables do not use them.
- **One consumer for a slot.** If the newer one simply won, two live consumers would each confirm changes that the other never got. So a
  slot has a lease in ordered time, renewed by the message that confirms the position.

pgjdbc uses its status interval as the timeout of `START_REPLICATION`. At 1 s, it gave up before a dead site's lease had ended. The default of 10 s works.

## Cost

One site, the peak workload's mix at 10,000 updates and 2,000 reads a second, all tables published. Three rounds of 14 s each, alternating.

| Cores | No slot | A slot | A slot and `pg_recvlogical` |
| --- | --- | --- | --- |
| `apply` | 0.14, 0.12, 0.11 | 0.15, 0.14, 0.14 | 0.13, 0.13, 0.15 |
| `write-behind` | 0.10, 0.11, 0.11 | 0.16, 0.16, 0.17 | 0.16, 0.18, 0.18 |
| The sender | | | 0.05, 0.05, 0.05 |
| The process, without compaction and the JIT | 2.03, 1.92, 1.75 | 2.10, 2.02, 1.95 | 2.01, 2.02, 2.21 |
| Update p99 of the median second, ms | 15, 25, 5 | 15, 27, 6 | 12, 6, 22 |

That is about 8 µs and 230 bytes for each transaction at every site, and 5 µs at the consumer's. One compaction fell into each round, so
its share is unknown, as is the effect on the p99. At 20,000 a second the machine was overloaded without a slot too; the consumer kept up.

## Checks

A PostgreSQL 15 subscriber with two hosts continued at the second when the first stopped. Debezium 3.2 took its snapshot at one site and
resumed at another, across an added column, with no repetition. In ten fault scenarios on three sites and two replicas, two consumers each
got 70,000 transactions in 40 sessions without a gap. With the capture of replayed writes removed, 69 of 100 simulation seeds failed.
