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

Alternating runs at 01d252f gave a p99 of 174 and 168 ms with the sequencer, and of 164 and 172 ms with timestamps. With all sites up, the difference is
within the noise between runs. With the central site down, timestamps gain 18 ms at the median and 23 ms at the p99. The targets,
a p99 of 118 ms and of 135 ms without the central site, are missed: queueing for CPU adds 40 to 50 ms under either protocol.

## Stampers: a lane of its own only where it gains

Once the sites needed less CPU, timestamps did gain: at 619b78f, 136 and 129 ms against 143 and 141 ms. That made their price worth
lowering, and the decision "all sites have a lane, or none" turned out wrong. It assumed that a site stamps with the present
time. A coast site can instead stamp with the time at which its payload *would* reach the sequencer, less 15 ms. It then gains
those 15 ms, and its bound reaches most sites no later than the sequencer's does. The sequencer writes the other lanes, so the merge
and its proof are unchanged: each lane still has one writer.

A model with exponential noise on each hop, in ms:

| Stampers besides the sequencer | Network delay by site | p99, quiet | p99, noisy |
| --- | --- | --- | --- |
| None | 66, 106, 116, 100, 112, 100, 100, 124, 124 | 133 | 149 |
| The two coast sites | 74, 106, 116, 109, 112, 106, 100, 109, 109 | 125 | 144 |
| All, without offsets | 106, 110, 114, 106, 111, 114, 107, 106, 106 | 124 | 142 |
| Without the central site: none | 90 to 143 | 154 | 174 |
| Without the central site: all, with offsets | 116 everywhere | 130 | 151 |

`StamperSelection` searches the offsets from the measured round trips, and charges each stamper 1% of the latency. It first took a
third stamper, because it compared sets before tuning their offsets. With a charge of 1.5% it took none once the west site was down.

A crashed origin's last payloads cost 342 ms in the simulation, because the merge requested them in several rounds, and from the
nearest site, which could be the dead one. One request to the stamper gave 241 ms. The spin model now lets the sequencer write a
second lane, and has 778,107 states.

The peak at 40 GB, runs of 25 s in turn on two sets of machines; p99 and p99.9. A temporary patch selected the last column.

| Set | Sequencer | Two stampers | All, without offsets |
| --- | --- | --- | --- |
| A, with the coast machines saturated | 155, 185 | 154, 190 | 179, 240 |
| A | 141, 173 | 130, 145 | 141, 195 |
| B | 145, 170 | 133, 166 | 130, 159 |
| B | 138, 160 | 129, 162 | 134, 178 |

Two stampers are as fast as nine, and depend on fewer machines. 619b78f has the earlier design.

## Under faults

[The runs at 40 GB](../measurements/earlier-releases-at-40-gb.md#timestamp-order) compare both orderings under loss, a busy machine, a clock error, pauses
and crashes. In one of two runs, the pause of a site that stamps nothing still cost 340 ms; we did not find out why.

With timestamps, 37 of the 38 scenarios of `fault-test --disk-images` passed, spread over nine machines of 8 cores.
`view-change-crash` reached only 1,966 of its 30,000 messages in flight on such a machine, and so failed; its history checks passed.
[A run of 59 faults](../measurements/fault-runs-at-full-size.md) on separate machines used the earlier design. The simulation's pauses are not
drawn from measurements.

## Decision

The sequencer stays the default, and timestamp order is a switch. Timestamps lower the p99 by about 10 ms, and by over 30 ms without the
central site, but not the p99.9. In return a coast site's crash or pause changes the view and stalls all commits for a quarter of a
second, which the default promises not to do, and a paused sequencer costs 100 to 150 ms more.

The target of 118 ms is out of this design's reach, since its slowest site has a network delay of 116 ms. Durable lanes would reach
106 ms. With the 12 to 15 ms that these machines add at the p99, they would at best touch the target, and need a second recovery path.
