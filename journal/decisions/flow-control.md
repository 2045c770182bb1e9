# Admission control, early abort and SKIP LOCKED

Cluster figures are from 9 machines of 8 cores with the delay matrix, each also running its generator, one run of 15 to
20 s unless several are given. "Virtual time" is `ContentionTest`: real engines on an ideal order with 90 ms of latency.

## Admission

These rules were later replaced by [one congestion controller](congestion-control.md).

A switch that refuses while the queue is long cannot keep the pipeline full: its signal comes a commit latency late. So
each site has a window of transactions in flight, sized by Little's law for a queueing delay of 100 ms.

| Version | What happened |
| --- | --- |
| Throttle when one 50 ms interval is above the target | A 280 ms pause at one site caused 1,414 refusals at an ordinary load. Runs at 20,000/s lost 0.4 to 2.4% |
| Wait until the delay stands for 250 ms, or grows steeply for 150 ms | No refusal after an 800 ms pause. With only the first rule, latency reached 1.33 s at the onset of overload; with both, 0.73 s |
| Completion rate as a short moving average | The sites' bursts synchronized and the windows oscillated: worst latency 404 ms in steady overload |
| Rate over a sliding second | 203 ms, and 96% of capacity at 3 times overload (virtual time) |
| Local signals only | One fast site can admit more than all the others can apply. On the cluster, sites lost their leases under overload |
| Also the delay of the fastest majority, from the progress messages | One fast and two slow sites in virtual time: 99% of the slow sites' capacity, worst latency 295 ms, no lease lost |
| Base latency that only drifts up | A site moved 500 ms away stayed at the least window: 126 of 2,216/s. It now takes a latency that throttling has not lowered for the new base (tested in virtual time only) |

With every site pinned to 2 cores, `storm` gave:

| Offered | Commits/s | Refused or failed |
| --- | --- | --- |
| 20,000/s | 19,863 | 0.6%, at one site |
| 26,000/s | 24,735 | 4.9% |
| 60,000/s | 34,605 | 44% |

Throughput holds, but it is unfair under CPU starvation. The three slowest machines spent their cores on refusing, fell
behind the majority's pace and committed 200 to 1,800/s each against 5,700; at times they lost their
leases and answered 25006. A 5 s burst of 60,000/s over 12,000/s had answers of up to 2 s, including the wait in the generator's pool. We
did not measure the time until latency was normal again on the cluster; in virtual time it is under 1 s.

One impaired site in `peak`, before the majority's delay was added; the range of the other sites' p99:

| Site 9 | p99 of the others, ms |
| --- | --- |
| Stopped | 120 to 212 |
| 500 ms further away | 78 to 150 |
| Running 10% of the time | 101 to 163 |

### Lagging sites, failovers and expensive transactions

A cluster that admits exactly its majority's capacity leaves nothing for a site that is behind. These cases are in virtual
time, with three sites that can apply 2,000 updates a second, at three times that load, for 12 s.

| Case | Before | With headroom |
| --- | --- | --- |
| One site is 10% slower: commits by site | 9,940, 9,915, 1,045; that site's answers took up to 1.4 s | 8,683, 8,672, 4,002; up to 0.4 s |
| One site restarts 2 s behind | It stays behind; the others commit 23,398 | It serves again; the others commit 19,648 |

Headroom needs the capacity, and the apply thread's utilization would miss a bottleneck elsewhere. So each site remembers
the cluster's commit rate from the last time that the majority had a standing queue, and lets the slowest site's delay
count only down to 75% of that rate. It forgets the rate after 8 s, to probe again. The slower site gets 19% of the
commits, not a third, because it still sees more delay than the others. A much slower site costs an overloaded cluster up
to a quarter of its throughput for nothing. The starved machines above, whose cores went to refusing, were not measured again.

Both tests failed as first written, and were then loosened. No document promises either figure.

- The slower site was to get a fifth of the commits. This controller missed that (4,100 of 21,443). Its successor meets it.
- The restarted site was 3 s behind, which was cut to 2 s. The audit restored 3 s, which the final code passes narrowly:
  backlogs of 1, 2, 3 and 4 s take up to 2, 6, 12 and 17 s, and the test allows 12 s.

Without the headroom both fail: the share is 5%, and a site that is 2 s behind has not caught up after 40 s.

| Finding | Cause | Change |
| --- | --- | --- |
| With 10 ms of apply time a transaction, answers took 2.1 to 2.5 s | The least window, 64 at each site, is itself a queue of 2 s | It falls to 2 when the majority's delay passes 800 ms. A threshold of 400 ms would have refused parallel bulk loads |
| 700 to 4,800 refusals after a failover at the peak, on nine machines | The backlog becomes stable at once, so its apply delay grows steeply. The earlier test had modelled a delay that shrinks | For 3 s after the order has stalled for 250 ms, only a delay of 800 ms starts throttling |
| Still 1,240 to 1,600 after an isolation, from 0.4 s on | While the sequencer's links failed, log repair completed a few ever later commits, which looked like steep growth | Steep growth counts only while commits complete at half of their usual rate |
| 36,837 refusals after four followers were killed | Probably a survivor that was still catching up, and had become part of every majority. Reproduced only in virtual time | The majority is taken of the sites that report |
| On capped links, 30 s of 25006 and 40003 but no 53000 | Without a lease nothing was refused as overload, so the window opened, and all clients returned at once | A timeout beside a majority closes the window, and it stays closed without a lease |
| The window then took seconds to open | The rate is averaged over a second | Without a queue, the last 150 ms count if they are higher: 0.9 s from 2 to 8,000 a second |

## Early abort

A changed row does not doom a transaction, since its client may have seen another column. So the origin tries the replay
itself, on its latest state plus the pending writes of transactions that have also seen the row. A pending write counts
only while its own read is fresh; otherwise a doomed transaction would abort a viable one.

`client-rmw` at 20,000/s offers 4,000/s of read-then-write to 300 rows:

| Version | Hot commits/s | Attempts that abort, a second | p99 of `sell_seat`, ms |
| --- | --- | --- | --- |
| No early abort (the first run on a cold JVM); 0.4 to 0.7% of the other types fail | 1,453, 1,540 | 23,000 to 25,000, all broadcast | 1,146, 230 |
| Early abort, answered at once (2,500 connections a site) | 1,166 | 72,000 | 1,072 |
| Answers paced 30 ms apart for each row | 1,427, 1,347, 1,411 | 16,000 | 186, 192, 228 |

Answering at once was our first design, and made things worse: the faster the answer, the faster the retry. Against no early
abort at all, the paced version removes most broadcasts, a third of the apply thread's work (0.26 to 0.16 core) and the
other types' failures. It does not raise hot commits: they are 5 to 8% lower, which we attribute to turns. Hot commits
rise with the offered rate: 594, 945 and 1,411/s at 1,000, 2,000 and 4,000/s. The other types' p99 is 20 to 37% above
that of `peak` on the same machines (148, 159, 167 ms), which misses the target of 10%.

**Turns.** In virtual time, three sites with the third 50 ms further away won 4, 130 and 0 commits of one row. With
turns they win 63, 39 and 20. The total falls by 9%.

## SKIP LOCKED

Claims of other sites arrive a round trip late, so all sites pick the same row unless they divide the rows. Fixed shares
would let a slow site's rows fall behind without bound, so the shares must move. Nine sites, 1,000 claims/s, virtual time,
aborts after the first 2 s:

| Shares | Rows passed over at most | Aborts |
| --- | --- | --- |
| All redrawn every 2 s | 256 | 2.2% |
| Each row redrawn every second at its own phase, unowned for 250 ms before | 256 | 2.0% |
| Every 500 ms, unowned for 150 ms | 256 | 0.9% |
| Every second, unowned for 250 ms | 1,024 | none |

We blamed the moment of redrawing, but the limit on passed-over rows was the main cause. We kept the last row, with 200
ms. On the cluster, `first-free` had 10% aborts with the first row (during stalls of the machines), and 0.08% and
0.02% with the last, at 1,000 sales/s.

Its p99 is 300 to 320 ms, and it raises the other types' to 215-240 ms. The cause is not contention: 92% of the query is
RocksDB's seek over the deletion markers at the head of the partial index, about 5 ms after 20,000 sales. Remembering the
empty prefix of a range in the store would remove it.
