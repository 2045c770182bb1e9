# A contended `setval` gets its answer after a minute

Status: open

Found by the independent test of recorded bugs at e16199f4.

Symptom: while blocks at a near site call `setval` in a loop, an autocommit `setval` of that sequence at a distant site gets 40001 after 60 s.

Cause: its site repeats it for a minute, and transaction blocks did not queue behind it.

Fix: the commit of a block that changes the schema waits, for at most 1 s, while another site has the turn that a losing statement requests. That statement then commits within 3 s. This needs no new message.

A block that holds a lock may be what the statement waits for, and may have had side effects. So it yields only once such blocks of its site have passed the other site's turns for 0.5 s.
From cluster version 6, a turn lasts for 1 s. At 400 ms it ended before the second attempt of a site with a commit latency of 200 ms, which then starved beside any block.

Still open for blocks that do not yield: one with a build or many rows would lose much work, and `ordo.row_locks = off` asks for no yielding. So it is for a site with a commit latency of about 0.5 s or more.

Rejected: a timeout of 3 s alone. It would fail the statements that commit after some lost rounds.

Cost: such a block can commit up to 1 s later, and gets 40001 if the statement changes one of its objects. A site [releases a turn](unused-turns-delay-schema-changes.md) that it does not use.

Test: `SchemaChangeFairnessTest.commitsBesideTransactionBlocksWithinTheAnswerTimeout`, `commitsBesideBlocksWithLocksWithinTheAnswerTimeout` and `turnOutlastsTwoAttemptsOfADistantSite`.
`setvalBesideBlocksThatDoNotYieldAnswersLate` is expected to fail.
