# A request id belongs to one transaction

**Problem.** An id waited on the connection for the next write. Behind PgBouncer, 127 of 400 committed requests resolved as `aborted`.
A sold-out call left its id to an unrelated update, and an UPDATE of no row resolved as `committed`.

**Scope.** Every SET of the id is now local. Dropping the old form silently would make retries sell twice, so a transaction that does nothing
but set the id fails at its end. The SET itself cannot fail, because the rest of a pipeline has not arrived then. `BEGIN; SET LOCAL ...; COMMIT` is
allowed, for frameworks. A session-level SET that is followed only by reads is ambiguous, and gets a warning. The forms in a block, a message
and a pipeline were checked on ad6e011f. `set_config` in the writing statement gets 25001 there.

**Sale or sold out.**

| Option | Verdict |
| --- | --- |
| Every attempt uses up the id | The order could never be retried when a seat comes free |
| Only a write uses it, and "sold out" stays local | Wrong: the first attempt may be in flight, and sell after its retry has said "sold out" |
| The same, but the attempt without writes is ordered, and refuses all attempts with an earlier snapshot | Chosen. It costs one commit latency and one row |
| Store the result with the id | Chosen too: a function that logs its refusals writes in both cases |

The fence cannot stop an attempt that has not reached its site yet. Only a resolution does that.

Wrong guess: DML of no row was first sent as a bare fence too. That lost its replay, and 716 of 1,000 simulation seeds failed the check against
serial execution at the commit's position. It keeps its steps now.

pgjdbc does not repeat a statement of several commands after 0A000, so its own retry needs the id inside the one statement.

**UUIDv7.** Its rows are keyed by its 16 bytes, kept for 30 minutes, and need no Bloom filter, since an older id is refused. `ApplyBenchmark uniform` with an id on
each transaction, in µs, three runs on a machine with a load average of 90 on 32 cores:

| | Apply | Decode and prefetch | Stored bytes |
| --- | --- | --- | --- |
| No id, with row checksums; run after the others | 4.5, 3.6, 4.2 | 1.3, 1.1, 1.3 | |
| As an opaque id, without row checksums | 8.3, 9.2, 7.9 | 3.2, 3.6, 3.0 | 63, measured earlier |
| As a timed id, with row checksums | 5.7, 6.0, 6.0 | 1.8, 1.9, 1.8 | 20.6, without a stored result |

At 20,000 a second, 35 minutes of them take 0.9 GB by calculation, before the delay of compaction. Left to do: `set_config` moves its statement to a worker.
In one run of three sites at 10,000 updates/s, with a load average over 100, ids raised a site's CPU time from 106 to 161 µs for each update, mostly on the client threads.
