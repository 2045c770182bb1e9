# The broadcast protocol: where it departs from the starting design

The starting design was Raft's election and log rules, a sequencer, and acks to all. These decisions came on top.

## The core owns the codec and the relaying

The first sketch had typed messages out and a transport that relays. Relaying needs to know which links work in which
direction, and that knowledge is in the heartbeats. So the core emits byte frames and routes them itself. The simulator
then covers the codec and the routing too. One hop is enough because a sequencer must have direct links to a majority.

## The stable watermark travels in the entries

Each entry carries the stable seqno at its creation. That replaced a separately persisted watermark. A restart keeps only
the unstable tail in memory, and a site that catches up learns stability from the entries themselves. An entry also names
its predecessor's view, so repair needs no index of views over the retained log.

## Logs are repaired from any peer, without a sequencer

Rule: take entries from any log whose last view is at least your own. It gives catch-up from the nearest peer, makes logs
converge before an election, and solves the constrained election (the only well-connected site has an old log) with no
extra mechanism. It is not Raft's rule, so the model checks it: without the condition on the last view, spin finds a lost
commit. One surprise: a peer's log may conflict with this site's stable prefix without anything being wrong, when the peer
followed a sequencer that committed nothing. The first idea, halting on such a conflict, would have been a bug.

## No crash vectors

The design asked for votes and acks of superseded incarnations to be discarded. Working through the proof showed that the
rejoin entry makes that unnecessary: it is newer than every forgotten promise, so a candidate with a forgotten vote lacks
it and fails the log comparison. Discarding has a trap of its own: a site whose rejoin entry became stable just before a
total outage would have its votes discarded for ever. So an incarnation is a random number, a rejoin request is a
compare-and-set on the previous one, and only a vote names the candidate's incarnation. spin confirms this with two lost
disks.

## The pre-vote is in the heartbeats

A round of pre-vote requests costs a round trip, and random timeouts cost more. Instead each site announces that it seeks a
sequencer, and all sites rank the candidates from the same reports. Slowest commit in simulation, nine sites, 40 seeds (100
for the kill):

| case | mean | worst |
| --- | --- | --- |
| Silent failure, rail delays | 718 ms | 729 ms |
| Silent failure, all round trips 160 ms | 971 ms | 974 ms |
| Process killed, closed connections count as failure | 313 ms | 319 ms |
| Handover | 252 ms | 259 ms |

On real processes, on one overloaded machine, `kill -9` of the sequencer stopped commits at the other sites for 612 to
650 ms (nine sites, 4,000 updates/s) before closed connections counted. With that change it was 588 to 611 ms (five sites,
1,500 updates/s): hardly a gain. An idle site of 0.5 GB closed its sockets 69 ms after the signal, and the new view was
logged 410 ms after it. The guess is that a larger process on a busy machine takes most of the timeout to exit. The change
stays because it costs nothing. It has not been measured on a quiet machine.

## What the simulation found

No run showed a safety violation. These were the liveness and latency bugs.

| found by | bug | fix |
| --- | --- | --- |
| 2 of 30,000 seeds | A site asked a removed peer for entries for ever, since only that peer retained them | Heartbeats say whom a site serves |
| 2 of 20,000 | A site with a very old log knew none of the possible donors | The status lists connected sites that serve it |
| 1 of 20,000 | Restarted sites did not resume, because the sequencer counted a site that waited for a checkpoint as able to ack | Progress is measured, not inferred |
| 2 of 200,000 | A site was promoted, and crashed before the vote that clears its suspicion was durable | It acks only after that sync |
| 2 of 200,000 | Two split votes in a row. When the best candidate turned out to be dead, the next two were both past their turn. The random delay after a failure then overlapped the turns | Turns restart when ranks change, and no longer overlap |
| 2 of 200,000 | With tiny buffers, repair in rounds never reached the live stream | Repair follows the source until the gap closes |
| 1 of the next 200,000 | After a failed election, candidates and voters used different schedules of turns | One schedule |
| 3 of 2,000 database seeds | Caused by the fix for repair in rounds: any response counted as progress, so one lost response stalled a site for seconds. 200,000 seeds of the broadcast alone missed it, since their last phase has almost no traffic | Only appended entries count, and overtaken requests are repeated |
| 1 of 8,000 database seeds | Delivery from disk read too little at a time to catch up | It reads what the apply stage has room for |
| 1 of 40,000 database seeds | Three elections in a row, each waiting for its timeout | A candidate gives up as soon as it cannot win |
| 1 of 200,000 | With tiny buffers, repair was no faster than one origin's stream | Larger ranges |
| 2 of 200,000 database seeds | A statement waited more than 3 s, because lease renewals that arrived expired kept moving the end of the grace period | Fixed in the engine |
| Scenario | A sequencer with a stalled disk counted its own acks when it chose a successor, so the role moved twice | It leaves itself out |
| Scenario | A payload request ended at a peer without the payload: 244 ms | The peer passes it to the sequencer |
| Reading the code | Voters waited for ever for a candidate whose disk had just stalled. The random faults all ended, so no seed could show it | A bounded wait. The last phase of each seed now has faults that never end |
| 54 of 8,000 database seeds | A commit was answered after more than 3 s, when the wait for the client's other sites followed a late delivery | Fixed in the engine |

One failure was the test's: a pending removal took effect while the last phase stopped sites, which left no majority.
Pending proposals are now withdrawn when the faults end.

Any change of the code changes a seed's trace, so a failing seed that passes afterwards is weak evidence. The evidence is
the next long run. The last ones, seeds 1 to 200,000 on 8 threads:

| simulation | code | time | failures |
| --- | --- | --- | --- |
| Broadcast | With all the fixes above | 3 min | None |
| Database | Commit 45a4040, before the fixes for the range size and the grace period | 16 min | The two waits above. Both seeds pass with that fix alone |
