# Availability under overlapping faults

## Problem

Fault runs on nine machines found refusals and unknown outcomes at connected sites, and stalls of up to 2.9 s. The random
simulation had not: it accepts any refusal during its faults, and measures no stall. So `AvailabilitySimulation` came
first. It has nine sites, the rail delays, and an oracle that says from the injected faults which sites are connected.

All figures here are in simulated time unless they say otherwise. A "wait" includes the commit latency, up to 127 ms.

## Result

The longest wait at a connected site in each run, over seeds 5,001 to 6,000, which were not used for tuning:

| Runs | Code | Median | p90 | p99 | Worst | Over 3 s, or with a refusal or an unknown outcome |
| --- | --- | --- | --- | --- | --- | --- |
| One fault, payloads | d9158f9 | 705 | 920 | 3,312 | 5,676 | 12 |
| | f49a3f4 | 658 | 780 | 966 | 1,499 | 0 |
| Three faults, payloads | d9158f9 | 794 | 1,414 | 4,010 | 5,844 | 23 |
| | f49a3f4 | 764 | 1,046 | 1,372 | 2,234 | 0 |
| Three faults, SQL | d9158f9 | 1,521 | 2,134 | 2,701 | 2,710 | 31 |
| | f49a3f4 | 1,367 | 1,728 | 2,036 | 2,518 | 0 |

The runs of f49a3f4 with one fault divide as follows. The sequencer's timeout was a fixed 400 ms.

| fault | median | worst |
| --- | --- | --- |
| Up to four other sites than the sequencer are killed, paused or lose power | 127 to 166 ms | 260 ms |
| The sequencer's process is killed, and its connections close | 306 ms | 318 ms |
| The sequencer loses power, pauses or is isolated | 705 to 709 ms | 764 ms |
| The same, with up to three other sites | 740 to 753 ms | 859 ms |
| The sequencer receives nothing; with up to three other sites | 766 ms; 869 ms | 882 ms; 1,057 ms |
| The sequencer's links are slow or congested; with those of up to three other sites | 736 ms; 812 ms | 1,038 ms; 1,499 ms |
| Two halves with one bridge, which is not the sequencer | 647 ms | 918 ms |

This simulation has a light load, and cuts all links of a partition at once. It missed the split votes and the lost last
payloads below, which the runs on nine machines found, and which it shows only at a high rate.

## Refusals at a connected site

| Cause | Fix |
| --- | --- |
| A barrier or an attach returned after the lease had expired, or was dropped | The gate repeats until all conditions hold at once |
| The lease expired between the gate and the statement | Statements wait from 100 ms before its end. The check itself is unchanged |
| The grace period of 1 s ended inside a long view change | It is 3 s while the site reaches a majority |
| An update in `stale` mode did not wait at all | It waits while the site reaches a majority |
| A first statement that ran for seconds left its commit a timeout of 200 ms | Only waits count against the limit |

Rejected: letting a statement run because the lease was valid when it arrived. That keeps P3, but a pause between the
gate and the snapshot would then give an unmarked answer on an old lease.

## The wait for a failed site's lease

A commit of a client that spans sites waits until 1.53 s after its origin applied the other site's last lease message. A
dead sequencer's last message is ordered by its successor, so the failover and the lease added up.

| Option | Verdict |
| --- | --- |
| The time at which the payload arrived | Unknown at a site that the dead one did not reach |
| The wall clock in the message | It jumps |
| A send time in the progress reports | They take no relay, and the last lease may follow the last report |
| The origin's monotonic time in the message, compared with its earlier messages | Chosen. It needs only the clock rates that leases assume already, and cluster version 2 |

Only messages of the preceding 1.5 s are compared. An unbounded chain would be tighter, but a clock that once stood still
would then shorten the wait for minutes. A planted bug that ignores the interval between the messages fails 246 of 1,000
seeds of the database simulation; the first two miss an own commit.

Lease messages also name a seqno that their origin has applied, which now counts as a progress report. Before, each such
commit across a relay waited for the whole lease.

With these changes alone, 300 seeds of three faults gave a p90 of the longest wait of 1,762 ms instead of 2,149, and no
seed with a refusal instead of 3.

## Stalls

Each row was found by reading the worst seeds, or by a run on nine machines.

| Case | Cause | Fix | Longest wait |
| --- | --- | --- | --- |
| The sequencer's links are slow or congested | Any frame counted as a sign of life | Followers watch the age of its echo, and hold its assignments back while they suspect it | 5,170 to 1,035 ms |
| The only bridge is rejoining | Only links to voting sites counted. With an empty disk the stall never ended | Any voter's link counts, and relays suffice if no site has better | Under 1,000 ms |
| A partition with a bridge | Lost payloads waited for the 400 ms timer, and a log request to a cut peer for 800 ms | Both are repeated when the route changes | Median 957 to 717 ms |
| The sequencer's links fail one by one | Logs were repaired during the pre-vote, so two sites each ranked first | The better rival campaigns again after 200 ms | 1,284 to 994 ms |
| A slow site still follows a slow sequencer | Its log was the longest and kept growing, so the others waited for it and their turns restarted | Once a majority seeks, such a site is neither a candidate nor a source | 1,803 to 928 ms |
| Four followers crash | Their last payloads were requested from one of them | The sequencer is asked when that peer is silent | 625 to 340 ms |

Six smaller changes went in together, and cut the worst of 1,000 seeds with three faults from 3,189 to 1,979 ms, and
their p99 from 1,697 to 1,483 ms. The 3,189 itself was a site three links from the sequencer, which the oracle now excludes.

- A link stays down for 250 ms. A late relayed report had brought it up again, so one failure counted as flapping.
- A slow site is no relay, no source of entries and no rival in an election.
- A site with an unsynced write of 200 ms ranks last.
- The first failed election is followed by the plain turns, without the random delay.
- A candidate gives up when the sites that it needs seek a sequencer again.
- A repair leaves a source whose echoes are late. On real machines that made a restarted site, which is itself slow,
  cancel 24 MB of requests again and again, so a full pipeline is now exempt.

Tried without gain: a shorter wait for the ranks after a site was ineligible only briefly. It split more votes.

`electsThroughHubWhoseDiskIsStalled` first asked for 1.5 s, and took 1,598 ms. It now checks that target beside P4's 3 s, and
takes 1,402 ms. If relays do not count for a sequencer, the test fails, because commits do not resume.

Two faults in a row still cost two failovers, about 1.4 s. A shorter failure timeout would cut that, at the price of view
changes on busy machines.

## Needless view changes

The sequencer resigned when it had heard no majority for 400 ms, also if its peers had only paused. It did so because
nothing else removed a sequencer that sends but cannot receive. The followers' echo rule now does, so it waits 1.6 s.

The resignations during bulk loads have a second candidate cause. Netty 4.2 runs an event loop's tasks for up to a second
before it reads a socket again, so a protocol thread with a full queue ran its timers and heard nobody. That limit is now
2 ms. Neither cause was confirmed on the original machines.

The echo rule first required only that a majority was less than 450 ms late. On three sites with equally congested links
it then deposed sequencers in turn, so the majority must now be on time.

## An adaptive timeout for the sequencer

A silent failover is the timeout plus 320 ms. A fixed 200 ms would depose sequencers that pause for 280 ms, as busy machines
do. So the timeout is 200 ms plus twice the longest recent pause of any peer, up to 400 ms. The first long pause of a quiet
cluster can still cost a view change, if it hits the sequencer.

| Longest wait | Fixed 400 ms | Adaptive |
| --- | --- | --- |
| Sequencer isolated, mean of 12 seeds | 723 ms | 545 ms |
| Sequencer killed, and its connections close | 318 ms | 318 ms |
| One random fault, median of 300 seeds | 683 ms | 542 ms |
| Three faults: seeds over 1 s; the worst | 38 of 300; 2,353 ms | 30 of 300; 1,616 ms |

Each figure is the slowest commit of any connected site in one run, so it includes up to 127 ms of commit latency. The runs
are in simulated time, with nine sites, the rail delays and 1 ms for an fsync.

```sh
mvn -pl simulation -am test -Dtest=AvailabilitySimulationTest -Dsurefire.failIfNoSpecifiedTests=false -Dsimulation.seedCount=300
```

`view-change-crash` needs 350 ms of the sequencer's silence without an election. It now first cuts one follower off for 180 ms,
which gives every site the full timeout. Its limits, its burst and its checks are the same. Its count of transactions in flight
includes those that wait for the congestion window; `--set engine.initial_window=16MB` puts them all into the broadcast.

The stall of 6.9 s at a site whose only peer was rejoining does not arise in the simulation: such a site commits through that
peer within 1.5 s of its start, before it has rejoined. The cold JVM of the relay and the site's own backlog are the remaining suspects.

## Congestion collapse

With every link's bandwidth halved below the load for one second, the cluster never recovered, even at a load of 50%. Late
payloads were requested after 5 ms, fetched again by log repair after 100 ms, and resubmitted every 400 ms. The table gives
the share of the offered payloads that committed in the next 10 s, at nine sites and a load of 50%; over 100% includes the
backlog.

| Version | Payloads up to 2 KB | 20 KB | 100 KB |
| --- | --- | --- | --- |
| Before | 8% | 9% | 15% |
| No request while the origin's last payload came late; a timeout that allows for 1 Mbit/s | 106% | 49% | 21% |
| That state outlasts a payload that is on time | 105% | 110% | 23% |
| The first resubmission is only the last payload | | | 31% |
| The state lasts longer after a large payload | 106% | 110% | 98% |

At a load of 80%, payloads of 100 KB, which take half a second each on such a link, reach only 48%. On real processes with
links of 1.5 Mbit/s, the first burst still costs the leases and up to three view changes before admission control holds.

Asking the sequencer whenever a near peer's answer was late brought the collapse back, because all copies then share the
sequencer's links. Hence the condition that the peer is silent.

## Audit

The module was read against the invariant, the model and the known pitfalls of such protocols, with no finding against safety. None of the
changes above touches a rule of the model: they decide only when a site campaigns, appends or asks. One leak was fixed: a
removed site could still fetch payloads, and request a handover or a configuration.

## Long runs

At f49a3f4, seeds 1 to 200,000 of the broadcast simulation and of the database simulation all passed.

## A replaced test schedule

`ClientGuaranteesTest.keepsTheBoundWhenALateCommitWaitsForACutOffAttachedSite` expected 40003 within 3 s, with the origin's
deliveries delayed by 2,500 ms and its submissions by 300 ms. That schedule now commits, and is kept as
`commitsWhenALateCommitFollowsOnlyExpiredLeasesOfAnAttachedSite`. The old test delays submissions by 2,400 ms instead, with
the same assertion and bound. A separate review found it as strict.

## At 40 GB and the peak

**A killed process closes its sockets last.** Linux frees its memory first, and ZGC's heap has pages of 4 KB. So on real machines a
kill is detected by the timeout, like a silent cut, and the simulation's 318 ms do not apply.

| Collector | From SIGKILL to a closed socket | Worst second's update p99 at the other sites |
| --- | --- | --- |
| ZGC, working heap of 4 GB | 560 to 860 ms | 557, 729 ms |
| ZGC, 2.1 GB; a kill every 32 s | 370 to 400 ms | 630, 716, 544 ms |
| The same; a kill every 50 s | 380 to 460 ms | 544, 520, 522 ms |
| G1 with huge pages | 106 to 147 ms | 440 ms, at one site, once |

**The target of 400 ms is missed.** The slower cases probably had a longer adaptive timeout, from pauses of cold sites in the preceding 30 s.
Pauses of a site that is not eligible, as during its catch-up, no longer count. Not built:

| Option | Why not |
| --- | --- |
| A child that shares the address space, so that the site's exit does not free it | It appears as a second site, with the same command line and resident size |
| A thread with a descriptor table of its own, which holds one extra connection to each peer | Class loading and ZGC use descriptors on any Java thread |
| A timeout of about 80 ms | Busy machines pause for that long |

A sequencer whose packets were all lost gave 540, 548 and 540 ms, and one that got SIGSTOP 532, 553 and 540 ms, against a target of 550.
The 22 minutes of these and the other final runs had no view change without a cause. Packet loss was tested only in the simulation.

**A slow follower's death stalled all sites for 0.9 to 1.2 s.** Its payloads had arrived after their seqnos, so the last ones, which only
the sequencer held, counted as queued and were not requested. They now count so only until their origin has been silent for 100 ms, plus twice the
queueing allowance. The simulated case fell from 821 ms to under 450.

**The role moved to a site that was catching up**, because its log was current long before its rows. A penalty in the placement cost would not have
covered elections, where the longest log ranks first. So such a site is not eligible, but only while an eligible peer with direct links to a majority
has applied more. The site that has applied most therefore never defers. Without the condition on links, a lagging bridge and a site behind it
would make each other ineligible in turn. No rule of the model changes.
