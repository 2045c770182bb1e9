# A sudden cap of all links ends leases

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements got 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: two feedback loops, which the simulation's traces showed at 0.5 Mbit/s under 3.3 Mbit/s of load.

- The controller gets no sample while nothing completes. Each site filled its window of 128 KB, and filled it again with each new lease.
- Queued data was taken for lost. Payload requests and log repairs used 12 to 36% of the capacity, and relays and resubmissions more. A site that timed out also dropped its own ordered payloads, and fetched them again.

Fix:

- `InFlightLimit` bounds the size in flight by the rate of each completion, stops its growth while the oldest batch is overdue, and falls to 4 KB at a timeout.
- A queued commit gets 53000 once less than three times the last latency remains. A backlog of 0.8 s behind delayed payloads is an overload, however rare the samples are.
- `LinkCongestion` measures the queues from heartbeats, which need no progress of the order. While every majority has one, timeouts allow for it, and nothing that the stream has not passed is requested or relayed.
- Before that is known, copies are small: `RequestWindow` starts at 8 KB and a log repair beside a flowing stream at 16 KB, and a new route gets only the last payload. A silent peer is sent the stream for 2 s, and the end of an epoch keeps the pool.

Failed attempts:

| Attempt | Result |
| --- | --- |
| The limit alone | Enough for one FIFO queue. With connections that take turns of 16 KB, as in the emulator, all seeds still failed |
| Fall to 32 KB while overdue, and return at once | Bursts, late overload detection, and a view change |
| Overdue at a fixed 50 ms above the mean | Waits of up to 750 ms on busy cores. The threshold now follows the jitter |
| Count the apply delay as latency | A slightly slower site got 5% of the commits |

Cost: an idle site sends 32 KB at once instead of 128 KB, and triples that in each round trip. On congested links, a failure is detected up to 2 s later. [Deeper falls](deep-link-cap-outlasts-the-deadline.md) remain.

Test: `SlowLinkScenarioTest.keepsLeasesUnderASuddenCap`, `sendsFewCopiesOfQueuedPayloads` and `answersInTimeWithDrawnRatesSizesAndCaps`.
