# Overload detection under faults

Cluster figures are from nine virtual machines of 8 cores with 40 GB each, the rail delays, 20,000 updates with request ids and
200,000 reads a second. Each machine also ran its generator and a recorder, and had 1 to 2 idle cores. Local runs shared a
machine at a load average of 30 to 120.

## Problem

[Random faults](../measurements/fault-runs-at-full-size.md) broke P4. The worst case was 7 s of 53000 at four sites after a bridge partition.

The generators' logs showed three such episodes, and the two that ran out undisturbed ended 8 s after their partition. That was
the lifetime of `CatchUpHeadroom`'s capacity. Sites behind the bridge had taken the throttled rate for the cluster's capacity. After
the heal, the other sites alone exceeded it, and a site that copied its rows counted as lagging, so the first sites closed their
windows. We derived this from the logs and the code, and did not reproduce it on the old build.

## Design

| Part | Rule |
| --- | --- |
| `CongestionController` | Sizes the window by Little's law. It remembers no capacity: for a lagging site, it holds its own window low for 1 s after each queue |
| `LinkDelayEstimator` | Splits latency into distance and queue. Its tolerance of 125 ms covers most of a relay's 145 ms |
| `OverloadDetector` | Updates pass the window in order, so their response time falls exactly if the capacity exceeds the load. It adds up the time in which it does not fall, weighted by the cube of the delay |
| Other sites | A queue counts if a majority of *all* sites has it. Sites that return from one partition cannot be a majority |
| A site's own apply queue | Counts by the site's share of the order, which is all that its refusals can remove |
| Outages | Timed-out payloads and latencies without a lease are no samples |

It is not smaller than its predecessor: the three classes have about as many constants as the two before.

## Attempts

The tests in virtual time leave a narrow gap. Three times the capacity must be refused before any answer takes 1 s, while
random pauses at 75% of it, with answers of about 1 s, must cause no refusal.

| Attempt | Result |
| --- | --- |
| "Falling" means a new minimum | Refusals under pauses, from the 8th to the 22nd of 40 in its variants. A moving average replaced it |
| Shrink the window for any queue of the majority | A healthy site gets no feedback, shrinks in every round trip, and so creates its own backlog. It now tolerates 300 ms more than its own queue. Before, one or two settings of the severity passed all tests; afterwards 350 to 430 ms did |
| Never shrink for other sites before an overload | A fast site cost the slow majority its leases |
| Severity from completed updates | A commit latency too late: answers of 1.0 to 1.3 s at the onset. The present backlog leads by 0.3 s |
| Take the rate from the first sample after a pause | The window fell to a third of the load. Such a sample is now skipped |
| Count timeouts as latency, as before | On the cluster, 1 s of 53000 at most sites that returned from a partition. None afterwards |
| End an overload whenever the lease lapses | A limit cycle at 75% of the capacity, since overload itself can end a lease |
| A falling sample subtracts | A closed loop's response time is level with noise of 100 ms, so `overload-links` refused nothing, or only after 24 s. It now adds nothing. Replayed on the samples of a fault run, the sum reaches 200 ms of the 600 that mean overload |
| Pacing whose credit expires with each tick of 10 ms | Batches are 25 ms apart on congested links, so sites sent half of their window. Pacing's own gain was not measured |
| `QueueDelay` tolerates a relay's latency | One seed of `AvailabilitySimulationTest` got 40003. Dropped |
| Start a log repair at once on a new route | Simulated bridges stalled for 0.8 s either way. Dropped |
| Heartbeats stay on UDP under congestion, and a silent connection stays open while datagrams arrive | No more needless relays after a sudden cap of 4 Mbit/s, but the stall was 11 s against 10. Dropped |

## Other faults

| Finding | Cause and change |
| --- | --- |
| A second stall of 1.25 s, 2 s into a bridge | The cut links' connections closed by their timeout, which counted as the death of peers that were being relayed. That is now ignored |
| Errors at a forward clock jump | A resolution did not wait for the lease, and a statement waited only once. Both now wait until their deadline |
| Answers of 3.05 s | The deadline of 2.9 s does not see the site's own queues. It is now 2.8 s |
| `overload` failed on 2 cores | Updates queued for workers at their origin: under 32 were pending in 99% of the samples. The scenario did not overload the apply thread, as it claims to. Now only replay bears the cost. Sites still do not refuse statements that queue for workers |

## Results

All cluster runs precede the last two changes: the limit of 8 s, and that a falling sample adds nothing.

Two runs of about 22 random faults each, 3 to 8 s apart: kills, pauses, partitions of seven shapes, slow disks, loss and clock jumps,
but no power loss. We compared each site's errors with its own outages, and did not run the history checks. No generator got 53000.
No recorder got an error outside an outage of its site, except two 40003 under a capped disk.

| Case | Target | Result |
| --- | --- | --- |
| Bridge: longest stall, six faults | 1 s | Under 0.95, 1.04, 1.23, 1.33, 1.36 and 1.36 s |
| Bridge through a site that has just restarted, in an earlier run | 1 s | 5 s, with 40003. The relay had no idle CPU |
| 1% loss at all machines, 55 s, once | No view change | None |
| One machine capped at 24, 4 and 24 Mbit/s, for 8 s each | Slows no other | No refusal elsewhere. At 4 Mbit/s, three other sites' generators queued for up to 1.8 s |
| All capped at 24 Mbit/s, 60% of the need | 9,600 commits/s | 8,660, 8,720 and 8,610, with 53000 as the only error. Sites began to refuse after 2 to 20 s or never, and their generators queued until then |
| Then at 4 Mbit/s, for 22 s | 1,600 | 580, 1,040 and 1,480. The runs had 177,000, 54,000 and no refusals without a lease; 510, 560 and no 40003; and the first a view change |
| From no cap to 4 Mbit/s, in three earlier runs | | No commit for 10 to 12 s |

The one run of the former controller had 8,900 and 1,400 commits a second, so slow links are no better, and at 4 Mbit/s
probably worse.

## Unequal shares beside a lagging site

At 40,000 checkouts a second on nine machines, four sites accepted everything. Three fell from 4,800 commits a second to under 100 within a second, and stayed there
with idle cores and a latency of 150 ms. Two slower sites lagged throughout, so the headroom rule applied. It had two faults:

| Fault | Change | Effect alone |
| --- | --- | --- |
| Only a site that was overloaded itself gave headroom, again for each queue that the others caused. That kept the queue too short for the others to see an overload | A site whose rate is below 84% of the weighted mean gives none | In `AdmissionFairnessTest`, commits in 2 s by site: 956, 956, 431, 430 for good before; about 650 each after 6 s |
| The headroom window was 84% of the rate times the *base* latency, which is the least ever seen. The measured sites had probably started before their links were delayed, so that it was about 1 ms | It uses the measured latency without the known queue. A latency that is steady for 4.5 s without a congestion becomes the base | In `CongestionControllerTest`, a site with such a base used 44% of the capacity before, and over 60% after |

The second cause is inferred from the speed of the fall: the sites' base latencies were not logged. A sequencer that moves away has the same effect on a smaller scale.
The first guess was a common bottleneck with a slow convergence of the shares; the metrics showed no queue at the refusing sites.

Sites without a queue of their own still take 2 to 12 s to join an overload of the majority, the longer the smaller the excess. Telling them in the progress reports was not built.

## Next

A sudden cap leaves over 2 s of data on the links. TCP's retransmission timeout reaches 2 s, and only the sequencer's log advances.
Each follower then repairs its log from the sequencer, with all origins' payloads, though it has most of them. The sequencer's uplink
was full while the followers' were 80% idle. A repair that fetches only the missing payloads, from their origins, should come first.
