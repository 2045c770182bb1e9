# A designated successor, and a timeout of 100 ms

## Problem

The slowest commit of a silent failover took 520 to 560 ms, against a target of 400. It is the timeout T plus 290 ms of network delay for a pre-vote,
a request and a vote, or plus 253 to 269 ms without the request.

## Gains

Simulated, nine sites, six seeds. A kill closes the connections, so it shows the election alone.

| Slowest commit, ms | Before | After |
| --- | --- | --- |
| The sequencer is killed | 315 to 319 | 270 to 271 |
| The sequencer is cut off | 542 to 547 | 372 to 381 |
| A handover among three sites | 148 to 165 | 129 to 144 |

So the successor gains 47 ms, and the timeout 120 ms. Of those, 20 come from keepalives, which replace the allowance for an idle sequencer's spacing.
They cost an idle sequencer 50 small packets a second to each peer.

One run of nine processes on nine crowded cores, with 1,500 updates a second, paused the sequencer. The other sites' slowest commits took 432 to 473 ms,
where a normal second's p99 was already 200 to 240 ms.

**300 ms is out of reach with this election:** it needs T = 25 ms. The western site as successor would save 16 ms, and be replaced by the northern one 10 s later.
Binding votes at the timeout would save 43 ms, but each false suspicion would remove a voter. Both, with T = 80 ms, would give about 300 ms. Neither was built.

## Safety

Two traps were not in the design that this started from.

- The candidate's log can grow between an offer and its use. A voter could offer, lose its disk, rejoin and ack more, and its old offer would still count.
  So an offer counts only while the candidate's log has no later incarnation of the voter. Both models violate the invariant without that rule.
- A stored vote for a peer counts as evidence that the peer has stored that view, which is untrue of an offer. The disk names the voter itself instead.

`broadcast.pml` with two views and two offers has 386,771 states and no violation. With three views, the search ended at its memory limit after 37.8 million
states, without a violation.

## Needless view changes

| Rule | Why |
| --- | --- |
| T is four times the longest recent pause of any peer beyond 50 ms, if that is more | An added term would lose the target at the first pause of 60 ms |
| After the replacement of a sequencer that had only paused, T is 400 ms for an hour | It bounds such view changes at one an hour, whatever the distribution of pauses below 400 ms. Failovers then take 680 ms |
| T is 260 ms in a site's first 4.8 s | It has seen no pauses yet. The value keeps the timing that two earlier scenarios rely on |
| T is short only while a majority was heard in the last 75 ms | A sudden cap of all links deposed the sequencer in 1 of 10 seeds |

No run of an hour was made.

**One follower's pause counts for 6 s, and not for 30.** A trace of nine sites on crowded cores, sampled every 30 s, had one follower with a pause of 62 or 78 ms in 2 of 13
samples, beside at most 20 ms for the others. That made T 250 to 310 ms everywhere. Ignoring single followers altogether fails `LatencyScenarioTest`, in which the
sequencer pauses 5 s after one, as it may at the start of an overload.

## Bugs that the changed timing exposed

- A removed site's row locks were released at once, while it still had a lease and confirmed them.
- Under timestamp order, a request for a payload that had just become stable went unanswered: 291 ms instead of under 200, in 9 of 30 seeds.
- After a total outage, a site whose log was one round trip short got no credit for its peers' wait for absent voters.
