# Utilization of slow links, bridges and chains

## Rows of 8 KB on links of 2 Mbit/s

Committed rows took 13 to 17% of the links. The first guess was the congestion window, but each insert was a message of 24 KB: the value, and its
hexadecimal literal in the statement. LZ4 already matches text literals and binary parameters with the row.

| Change | Five processes on a crowded machine, 28 s from the cap | Simulated steady state, binary parameters |
| --- | --- | --- |
| Before | 13%, 17%, 15% | 56 to 62% |
| Hexadecimal runs are packed before LZ4 | 49%, 45% | The same |
| A batch may wait behind three others before it is overdue | 57%, 56%; from the 7th second, 62% and 60% | 67 to 74% |

The slowest answer of the run with 57% took 3.3 s. Allowing three mean deviations instead gave 74 to 78% in the simulation, but more unknown outcomes after a deep fall.
Keeping the estimate through short overdue periods gave 61 to 67%. The window still counts uncompressed bytes.

## Other changes, simulated

| Change | Gain by itself |
| --- | --- |
| After a very late completion, the limit falls by the square of the ratio | A fall from 4 to 0.35 Mbit/s: unknown outcomes in 1 of 8 seeds instead of 3. With the wider allowance above, in 2 |
| A hidden wait of 0.6 s in the clients' pools is an overload, instead of 1 s | The slowest answer: 2.6 s in 16 seeds, instead of 3.1 s in 8 |
| A repair after a failover to a relay starts with a full window | A forming bridge: a median of 608 ms instead of 829 |
| Heartbeats forward the links of distant sites | Six chains of nine: 1.2 to 3.4 s instead of 1.8 to 3.9 |
| Over long routes, an origin resubmits everything at once | The worst of 34 chains without an election: 2.2 s instead of 2.9 |
| A site that has lost its direct majority waits 600 ms before it campaigns | The worst of 40 chains of seven: 1.8 s instead of 4.2. Of 40 chains of nine, 3 exceed 3 s instead of 1 |

Forwarded reports that were older than a site's own knowledge gave false routes around a paused bridge, so only newer ones count.

## Not built

One message that occupies a link for half a second still ends leases. The remedy would be a window for each link, with large frames split into segments, so that
seqnos and acks overtake them. It must not mistake a busy host for a slow link. It would not help a fall to a fortieth: one round trip of data then takes 4 s.
