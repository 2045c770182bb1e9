# A longer route is not a queue

## Problem

On nine machines, a commit at a coast site took 136 ms at 1,000 updates/s, where the network takes 124. The log synced only 270 times a second.

The first guess was a regression in the pacing of batches. But a local cluster, whose delays exist from its start, showed none. These are three alternating runs of
`measure-local-cluster.sh latency` on a machine of 32 cores, in ms. The steal was 0.1 to 2.1 cores for `ad6e011f`, and at most 0.1 for the other.

| | `ad6e011f` | `e323263d`, with the first version of the fix |
| --- | --- | --- |
| 1,000/s: p50 at a coast | 126.4, 126.2, 126.2 | 126.5, 126.5; in one run most updates were refused as sold out |
| 20,000/s: p50 at a coast | 130.8, 131.7, 129.5 | 129.2, 129.4, 129.5 |
| 20,000/s: p99 of all sites | 135.2, 138.4, 132.6 | 133.0, 133.5, 133.9 |
| 20,000/s: cores of the sites | 14.5, 13.7, 13.3 | 12.5, 12.5, 13.4 |

## Cause

On the nine machines, the wait for a batch grew with a site's distance: 2 ms at the central site, and 5 to 6 ms at the coasts. That fits sites that had committed
before the delays were set. `CongestionEstimator` kept the least commit latency of a view for ever, here about 1 ms. It took what exceeded that by 50 ms for a queue, and spaced batches, seqnos
and acks by a quarter of it: 4 ms at the sequencer, and 20 ms at a coast. Such a site also used no headroom and no early election. Any longer route has the same effect.

## Options

| Option | Result |
| --- | --- |
| The least latency of a window | Not built: the congestion window keeps a standing queue, which would become the base |
| Raise the base to the latency that the round trips imply, after 4 s without a sign of a queue | Behind a bridge, a missing link counts as 200 ms and hid the real queue. `BridgeScenarioTest` failed |
| The same over direct links only | The other sites' reported round trips include their queues, so the base rose by up to 28 ms. `SlowLinkScenarioTest` failed |
| The same, once that latency has stayed within 4 ms for 6 s | Chosen. The intervals are short again about 10 s after the change |

## What is left

At 20,000/s a coast's median is 5 ms above the network, and 2.5 ms at a light load. The timers on the path are the batch interval and the assignment interval, each with a mean wait of
about 0.5 ms. [Halving both](packets-and-wake-ups.md#intervals-against-latency) gains under 1 ms and costs 0.3 core, so they stay. The rest is an fsync, three hops and about a dozen wake-ups; we did not split it further.
