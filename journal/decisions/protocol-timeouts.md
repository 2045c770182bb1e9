# Named timeouts and one estimate of delay

## Problem

116 lines in 29 files of the broadcast multiplied the failure timeout in place, so nobody could see which durations a faster failover would change.
`Peer`, `LinkQueue`, `LinkCongestion`, `QueueDelay` and `LocalSite` each estimated a part of the links' delay, and `isCongested` had four meanings.

## Decision

`ProtocolTimeouts` names each duration. `LinkEstimator` has all estimates of one link, and `CongestionEstimator` those toward a majority. Only the latter has `isCongested`;
the other meanings are `wasMajorityLate`, `areEntriesInTransit` and `lacksSpareCapacity`.

No controller changed. All simulation tests ran before and after, with a digest of each event's time and each frame: the 5,598 runs, with 236 million inputs to their digests, were equal.
No heuristic was removed, since that would change the traces.

## Left apart

| Class | Reason |
| --- | --- |
| Admission's `LinkDelayEstimator` | It separates the apply queue from the links by varying its own window, on another thread. Feeding it from heartbeats would be a new controller |
| The transport's `PathQueueDetector` | It chooses between UDP and TCP from datagram acks, and the transport does not depend on the broadcast |
| The engine's `Timeouts` | The lease must be equal at all sites, and the deadlines of clients do not shrink with the failure timeout |
