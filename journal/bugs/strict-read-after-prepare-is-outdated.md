# A strict read after Parse and Flush was outdated

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: the first execution of a statement that asyncpg had prepared missed acknowledged commits.

Cause: the barrier of Parse still counted when a much later Execute took the snapshot.

Fix: until the snapshot is taken, the barrier expires whenever the session answers its client or waits for it.

Cost: one more barrier if Parse and Execute arrive apart.

Test: `ReadFreshnessTest.strictReadPassesABarrierThatFollowsItsExecute`.
