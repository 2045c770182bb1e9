# Congestion control

The overload rule and `CatchUpHeadroom` were later replaced: see [overload detection](overload-detection.md).

"Simulated" is the production engine and broadcast on nine simulated sites with the rail delays, 1,000 updates of 1 KB a second
at each, and one seed. Each site's uplink is one unbounded FIFO queue, with packet headers. "Processes" are five sites on one
shared, busy machine, one run each.

## Problem

On links slower than the load, commits fell to nothing and sites lost their leases. The [earlier admission
control](flow-control.md) could only refuse, so it had to be sure before it acted. By then seconds of data were on the links.

## Design

Sending and refusing are now separate decisions. A window of bytes limits what a site sends, reacts to the first late sample,
and costs only a short wait if that was wrong. The excess waits at the site, where leases overtake it and where it can still be
refused for certain. Refusal starts when that backlog fails to shrink. The rules for view changes, steep growth, severe delay,
timeouts and missing leases are gone. `CatchUpHeadroom` remains, as the source of one input.

## Attempts

The share of the uplinks' bandwidth that committed updates use, once the cap has lasted 12 s, simulated:

| Version | Cap of 60% | Cap of 10 or 11% |
| --- | --- | --- |
| The window alone, with batches and repair timeouts lengthened by the queueing delay | 3% | 0% |
| No relay for a link whose heartbeats are only queued; no full resubmission; sites report their links' delay | 45% | 0% |
| The window from the completion rate; small log repairs; no suspicion while queues drain | 57% | 0% |
| Overload outlasts a lapsed lease; a burst of completions cannot inflate the window | 46% | 61% |
| The target delay depends on the site's share | 78% | 71% |

Headers and control messages take another 8% and 13%. With a queue for each link that control messages bypass, the last row is
89% and 90%. The order passes any site's queue on to all, so latency does not say who causes it. The sequencer kept its uplink
full and the others backed off, until the last row gave sites with a smaller share a longer target.

Processes still collapsed, because the emulator drops datagrams where the simulation queued them. With 160 clients a site
writing 1 KB rows on links of 1.5 Mbit/s, log repair offered each of the sequencer's links up to 2 MB a second, timed out and
asked again. Repair fetches every origin's payloads through one link, even if only seqnos were lost.

| Option | Verdict |
| --- | --- |
| Ask the sequencer for the seqnos alone, and each origin for its payloads | Not built: a second repair protocol |
| Repeat exactly the lost datagrams over TCP, and hold repairs back meanwhile | Chosen, with a byte limit in log requests. From 0 to about 700 commits a second of about 900 that the links carry, with no refused read |

On nine machines with 40 GB, before the last change to the overload rule, one run capped each machine at 24 and then 4 Mbit/s of
a need of about 40. About 7,500 and 1,100 of 19,300 updates a second committed, which is 65% and 57% of the proportional rate and
misses the target of 80%. No view changed, no read was refused, and latency was normal a second after the cap. Three sites
refused little or nothing, and their clients queued instead. We think that bursts emptied their backlog and restarted the
overload period, which a queue on the links now prevents; that was not measured again.

## Wrong guesses

- Judging the backlog by its wait refused updates after a pause, since the window moves waiting time between the site and the
  pipeline. The pending bytes do not have that error.
- A latency that stays level while the window falls is taken for distance. One sample that paired an old payload's size in flight
  with a new payload's latency once doubled the queue that way. The controller's own test found it.
- At three quarters of the apply capacity, with a pause of 20 to 300 ms at one of three sites every 400 ms, one period of 0.5 s
  refused updates after the 7th pause. Three periods lasted until the 56th, before a queue on the links got its own condition. The test runs 40, so such noise can still cause refusals.
- Every reporting site counted in the majority's delay. After a power loss of all nine sites, the active ones committed one update
  per round trip for 12 s. The logs fit this cause: the sites that were catching up were the majority for 4 s, and `CatchUpHeadroom`
  kept the throttled rate as the capacity for 8 s more. Now a site counts only from its first lease, and a rate under more than
  three target delays is no capacity. Excluding every site without a lease was rejected: an overloaded majority loses its leases
  too, and must still slow the others. Each half has a unit test; their separate gains on a cluster were not measured.

## Limits

A healthy window is twice what is in flight, about 240 ms of the load. A sudden fall to a tenth therefore queues over 2 s once:
leases lapse, reads wait up to 1.5 s, and the first refusals come as late. One of 80 seeds of `CongestionScenarioTest` changed its
view at that moment. A chunk of 128 KB cannot be split, so links below about 1 Mbit/s lose leases during large transactions.

`Timeouts` leaves the lease at 1.5 s. Sites wait out each other's leases, so a value from a local setting would break P3 when two
sites differ. It would have to be replicated state.
