# An id for every commit

**Problem.** A commit could be ordered seconds after its 40003. A client that looked for its rows, and then repeated it, sold twice.
The fix needs an id on each of 20,000 to 60,000 commits a second. Only the last option was built; the others' costs are calculated.

| Option | Cost of a commit |
| --- | --- |
| An ordinary request id | 63 stored bytes, and 4 µs on the apply thread |
| A counter in the commit, and a bitmap of the committed ones | About 6 bytes sent, and a put for each entry. Counters are not ordered, because commits pass several queues |
| Record only the commits that are ordered late | Wrong: a commit can be ordered at once while its origin hears nothing |
| The commit's position in its origin's batches, and rows only for exceptions | Nothing. One put for each publication, and one for each abort |

The id is assembled only for an error. It has the transaction's time, which keeps one user from barring another's commits by counting batches up, and
a checksum, since a mistyped id would resolve to the outcome of a neighbour. Expiry uses the snapshot's seqno instead of that time, so
that a wrong clock at the origin refuses nothing.

`ApplyBenchmark uniform`, three alternating runs on busy cores: the apply thread took 4.2, 6.2 and 4.2 µs without the table, and 5.0, 4.8 and 4.3 µs with it.
The payload has 311 bytes in both.

A fault test of three sites and a replica resolved 56 generated ids, 28 each way, and all agreed with the final rows.

Not covered: a change of the membership is decided by the broadcast, which the state machine cannot bar. Before the finalization, a site of 0.3.0
would not honour a bar, and an ordinary id on every commit would double the work of the apply thread.
