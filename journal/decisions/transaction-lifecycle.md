# One lifecycle for a transaction's state

## Problem

At ad6e011f, 62 of the 88 classes of `transaction` formed one dependency cycle, and 47 used the service locator `SiteServices`. Each feature
had its own hooks in `Transaction`, `OriginContext`, `RecordingTransaction` and `TransactionBlock`, and its own fields that `beginStatement` reset by hand.
Eight mechanisms ran something again, each with its own limits. A model-labelled count attributes 91 bug entries to this. A point read constructed seven
trackers that it never used.

## Decision

- State besides reads and writes is a `TransactionParticipant`, created on first use.
- `StatementAttempt` holds what one attempt has drawn and done. A restart discards it.
- `StatementLoop` covers the move to a worker, the restart after a lock or a sequence claim, and the refresh of SKIP LOCKED's candidates.
- `CommitLoop` covers the retry of an autocommit statement, of DDL, of the end of a COPY, and the re-execution after an abort. Each is a `RepeatableWork`.
- The commit's future yields a `CommitResult` and never fails. Before, the scheduler's thread changed `currval`, the held results and two fields of the
  connection. The session's own thread now does that.
- `SiteMemory` has two `MemoryPool`s. Every reservation in the pool for transactions is a `MemoryAccount`, which replaces three copies of the logic that
  waited, reserved and registered for eviction.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a savepoint names a participant's state | The step count alone. A cursor's FETCH takes locks without ending a step, so a later ROLLBACK TO would release them | The step count and an integer of the participant's own. One that is created later gets 0 |
| Who owns participants | The connection. A caller may begin a transaction while its last commit is pending. The transaction alone: a failed re-execution must leave the first execution intact | Two scopes, the transaction and the execution |
| What a retry tells the aborted attempt | `Aborted`. Its sequences would then skip values that no client saw, and race with the retry | `SUPERSEDED` |
| What replaces the service locator | One smaller locator | Constructor parameters. Where objects are created for each transaction, their package has one holder, such as `CommitPath`. That one still has 16 components, because a commit passes that many |

## Measurements

`SessionBenchmark`, in the engine's tests, runs 200 sessions on one thread, from Bind to ReadyForQuery. It has an in-memory store, and leaves out the wire encoding,
the order and the apply stage. A sale is an UPDATE and an INSERT. Each figure is the median of the last 6 of 12 rounds, with ParallelGC and compact object headers.
The builds alternated on a 32-core machine with a load average of about 10. Steal was not recorded.

| | ad6e011f | e49c6286 |
| --- | --- | --- |
| Read, allocated bytes | 3,777, 3,769, 3,737, 3,737, 3,753 | 2,473, 2,497, 2,457, 2,457, 2,457 |
| Read, CPU ns | 1,446, 1,302, 2,031, 1,656, 1,803 | 1,152, 1,040, 1,437, 1,613, 1,441 |
| Sale, allocated bytes | 9,738, 9,724, 9,661, 9,660, 9,692 | 8,900, 8,970, 8,866, 8,866, 8,866 |
| Sale, CPU ns | 7,778, 4,595, 10,526, 6,440, 7,600 | 5,132, 4,570, 7,269, 8,489, 6,981 |

A read allocates 34% less, and took less CPU time in each pair, by 3 to 29%. A sale allocates 8% less, and its change in CPU time is within the noise.
The parts were not measured separately. No class of the transaction layer now accounts for over 4% of the benchmark's allocation.

## What went wrong

The first version counted a transaction as committing as soon as its `CommitLoop` existed. A COMMIT that waited for a worker could then no longer be refused
under overload, which `RefusedCommitTest` found. A commit now counts from its submission.

## What remains

- `CopyLoad` repeats a part by itself, with the limits of `RetryPolicy`. `SchemaChangeDriver` keeps two limits of its own, because it answers a failure with another
  statement, and `sql` cannot use the engine's classes.
- `SessionMemory` still holds a session's accounts, and `SessionRegistry` ranks sessions for eviction, because a shared plan counts once in the pool and in full for each session.
- A PL/pgSQL exception handler reaches participants only as a number of undone writes. Notifications and temporary tables will need a savepoint there.
