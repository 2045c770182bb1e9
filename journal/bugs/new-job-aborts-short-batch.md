# A new job aborts a worker whose SKIP LOCKED batch is short

Status: open

Found by the independent test of row locks at 5ec9e7ae.

Symptom: a producer adds 20 jobs a second. One worker takes `ORDER BY id LIMIT 100 FOR UPDATE SKIP LOCKED`, pays for 20 ms for each job, and commits. In 12 s it
committed twice, and paid 170 of 200 jobs more than once. With LIMIT 10 those were 22 and 58 of about 235, and with LIMIT 1 none. Release 0.3.0 repeated none of 238, and PostgreSQL none of 239.

Cause: an exhausted scan certifies the rest of its range, so that no customer waits beside a free seat. The batches of a queue that keeps up are always short. The
data stays serializable, but the abort comes after the side effects.

Fix: [no serializable fix exists](../decisions/sales-opening.md#why-a-short-batch-needs-the-producer-to-yield) that does not delay the producers. So all of them yield to the batch for about
a second, unless they have `ordo.row_locks = off` (`ShortBatchTest`). Release 0.4.0 submitted such a commit again at once. It now waits until a lock on that table has ended, with delays that
double, and an overloaded site does not shed it. With many producers, the next batch was often ordered before them, so that they yielded until they aborted one: 22 of 63 batches in an
independent test. The next batch now waits for them (`YieldedCommits`). A first version also let a commit with a build yield, which ended
that build and so aborted it. From cluster version 6, a commit in chunks yields too, and the sites keep its chunks meanwhile. The bug stays open for a producer
with a build or a spill, whose output is sealed at its first position, and for a batch that outlasts the yielding, since the producer needs its answer within 3 s.

Cost: a commit that adds a match waits for the batch, and each commit is 9 bytes longer. In single runs of 12 s on three local sites with wide-area delays and four shared cores,
24 clients each sold a seat and wrote to an outbox, beside a relay that took 50 ms for each batch of up to 100 rows. No sale failed:

| Relay | Sales | p50, ms | p99, ms | Rows relayed twice |
| --- | --- | --- | --- | --- |
| None | 1,210 | 111 | 131 | |
| `SKIP LOCKED` | 776 | 223 | 343 | 0 of 771 |
| The same with `ordo.row_locks = off` | 1,201 | 110 | 134 | 986 of 1,183 |
| Selects its keys first | 1,199 | 110 | 133 | 0 of 1,178 |

[A yielding sale](yielding-sale-aborts-competitors.md) keeps its locks, and is certified later.

The options were:

| Option | Cost |
| --- | --- |
| Exempt a transaction that writes nothing but the rows that this scan returned | The narrowest. It still gives up serializability, and does not cover a worker that inserts a receipt |
| Also exempt its inserts, or certify only an empty result | A customer who gets two of four seats can join a waiting list beside a free seat |
| Order the worker before a producer that read nothing of it | Snapshots between the two would show no serial state, and certification would need the producer's read set |
| Lock the range | Serializable, but the producers fail or wait instead |

Workaround: select the keys in an earlier transaction, and lock those. The hint of the 40001 names it. In single runs of 10 s on three local sites, it repeated none of
224 jobs with one worker and none of 221 with three, where the plain query repeated 88 of 180.

Fixed on the way: a scan of over 10,000 rows of a table also aborted for rows that failed its condition. The origin had recorded its matches, but replay ignored them and exceeded its row limit.
So did a cursor with a LIMIT. The execution that reserves its rows now replaces it in replay. A transaction that cannot be replayed still aborts for such rows.

Test: `JobQueueTest`. `shortBatchThatOutlastsTheYieldingOfANewJobCommits` is expected to fail.
