# Overlapping the commits of pipelined statements

## Problem

A client that sends autocommit updates without waiting got one commit in each commit latency, about 14 a second. The floor is one latency for all of them.
Each must stay a transaction of its own, see its predecessors' writes, and commit after them.

## Options

| Option | Verdict |
| --- | --- |
| Run the statements as one transaction, and one by one after an error | Not built. They would share `now()`, a transaction id, deferred checks and one transaction in the change stream |
| Run each on the uncommitted writes of its predecessors | Not built. A replayed predecessor has other writes, so certification would need a new kind of read |
| Run each on the published state, and let certification and replay correct it | Built. Its result is still held, so a predecessor is a concurrent transaction like any other |
| The same, with no condition in the order | Not built. A predecessor that meets a row lock could not be retried once its successor had committed, so it would fail where it now succeeds |

## Design

`CommitPipeline` reads ahead in the input buffer while a commit is in flight. Each commit carries a `ChainLink`, and the state machine refuses it unless the previous link
has committed. So an abort takes all successors with it. Their messages are still in the buffer, and the session handles them in the ordinary way, with its usual retries.
The window halves at each abort, which bounds the wasted work.

An error or an empty result may stem from a missing predecessor, and neither goes through the order. Such a statement therefore ends the chain and runs in its turn.
So does `SKIP LOCKED`, whose candidates are not certified. `currval` and `lastval` take a statement's draws only when it is answered.

The last link of a chain is kept in one of 65,536 rows, so nothing needs to expire. Two chains in one row cost an abort and a retry.
The table of generated request ids could not serve: a batch's id is unknown when the successor is encoded.

## Results

Three local sites with the default delays, one connection to site 2, simple queries in one write. The machine was busy. Times are in ms, and all runs are shown.

| Statements | `ad6e011f` | With chains |
| --- | --- | --- |
| 50 inserts with a serial key | 4,143 | 282, 97, 98 |
| 50 increments of one row, with RETURNING | 3,787 | 136, 83, 76 |
| 2,000 inserts | | 718 |
| 2,000 increments | | 805 |

## What is left

A first request that arrives alone carries no link, so its pipeline takes two latencies. A statement whose rows are not in memory ends the chain. Running it ahead on a worker was not built.
