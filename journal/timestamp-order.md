# Timestamp order: below the sequencer's latency floor

Under the sequencer a commit takes three one-way delays, which is 124 ms at the two coast sites. A round trip to their
nearest majority is 106 ms. Without the central site the best sequencer gives 143 ms.

## Options

Network delay of a commit on the rail matrix, in ms. The first four rows are from a model with random pauses but no loss
or failures; the others are computed from the matrix.

| Design | Mean | Worst | Verdict |
| --- | --- | --- | --- |
| Sequencer | 105 | 124 | The default. Modelled p99: 127 on quiet hosts, 142 on noisy ones |
| Two to five sequencers | | | No gain on noisy hosts. Not built |
| A fast path with a quorum of 7 | | 138 | Slower on this matrix. Not built |
| Each lane durable by itself, as in Clock-RSM | 94 | 106 | Modelled p99: 109 and 133. Not built |
| **Merge first, then ack the merged log** | 109 | 114 | Built. 124 without the central site |
| The same with a clock offset for each lane | 104 | 114 | A search of 8,000 steps never lowered the worst site. Not built |

Durable lanes reach the floor, but an entry is then committed before any majority has it at a seqno. A new sequencer would
have to collect and merge the lanes of its voters, a returning disk would have nine logs to distrust, and the log's format
would change. That is a second recovery path, for 8 ms.

If each site merges first and acks the result, the merge is only another way to compute `log(v)`. Acks, stability, repair,
elections, rejoining and the files stay as they are, and so does their proof. The new model needs to show only that a view
still has one log.

## Decisions

- **The merge keeps no position.** The next entry is a function of the log's last counters and of the known stamps. So log
  repair can supply any entry, and the merge continues after it.
- **A phase needs no end marker.** The sequencer stops raising its bound, and nobody can merge past it.
- **A failed lane costs a view change.** Agreement among the other sites is not enough, because the silent site may be alive
  and have merged further, which would give one view two logs.
- **All connected sites have a lane, or none has.** A site that submitted through the sequencer's lane would pay its delay to
  the sequencer plus about 106 ms, up to 154 ms. Plain sequencing is better then.
- **The clock is the sequencer's monotonic clock,** estimated from its updates and half the round trip. A wrong wall clock
  has no effect. Asymmetric paths cost latency.
- **The sequencer now repairs its log from its followers,** because in a phase they can be ahead of it.

## What went wrong

Generalizing the outbox's slack made an origin use the sequencer's report of their round trip instead of its own. Two
simulated scenarios with the default ordering then failed, one with congestion and one with a bridge. A missing report
counts as 200 ms, so the origin presumably held its payloads too long. With its own measurement both passed again.

## Checks

The model has 172,902 states, and finds each of five planted bugs. 10,000 seeds each of the broadcast and the database
simulation passed with timestamp order.

## Measurements

Nine virtual machines of 8 cores, 40 GB, 20,000 updates/s. Latencies in ms.

At 428e865, one run of 20 to 40 s each. The hosts took up to 1.4 cores from one or two machines, and not always the same ones.

| | Sequencer | Timestamps |
| --- | --- | --- |
| No reads: p50, p99, p99.9 | 116, 140, 154 | 117, 144, 157 |
| The same, median at the coast | 132 to 134 | 117 |
| 200,000 reads/s: p50, p99, p99.9 | 121, 167, 196 | 121, 209, 335 |

In the last run one machine was saturated, and five sites had experimental thread or collector settings. The protocol gave the
coast the 15 ms that the matrix predicts, but the p99 belonged to whichever machine was short of CPU.

[performance.md](../docs/performance.md#timestamp-order) has the alternating runs at 01d252f. With all sites up, the difference is
within the noise between runs. With the central site down, timestamps gain 18 ms at the median and 23 ms at the p99. The targets,
a p99 of 118 ms and of 135 ms without the central site, are missed: queueing for CPU adds 40 to 50 ms under either protocol.

## Decision

The sequencer stays the default, and timestamp order is a switch. It is not better overall on these machines, and the loss of any
site costs a view change. [A run of 59 faults](fault-runs-at-full-size.md) with it kept P1 to P3 and P5, and failed P4, as did
the sequencer's run.

Not compared: packet loss, a wrong clock, and the stall for each kind of failed site on real machines. The named fault scenarios
have not run with it, and the simulation's pauses are not drawn from measurements.
