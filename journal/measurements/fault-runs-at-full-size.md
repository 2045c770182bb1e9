# Fault runs at 40 GB

## Problem

The [earlier runs](../decisions/history-checker.md#reaching-the-peak) had 25 million seats, and three passed only after their fault
windows had been corrected. These runs used all 40 GB, and a rule for the windows that was written before the first run and
never changed. They were designed independently of the product's code. [Testing](../../docs/internals/testing.md#nine-machines) has the results of the last run.

## Method

| Question | Choice | Why |
| --- | --- | --- |
| Where to record | A recorder on each site's machine, over loopback. Two machines also had one with 8 roaming clients for all sites | There was no tenth machine. A local client sees a cut-off site as its users do |
| Clocks | Set from one machine before a run, and measured throughout by UDP probes. All times are monotonic. `--clock-skew` was the largest offset plus 6 ms | The offsets reached 14 and 22 ms |
| Power loss | SIGSTOP for 1.5 s, then SIGKILL. The machine's clients save their records, and the power is cut 5 s after the SIGSTOP | The records must survive. The recorder ran in a wrapper that closes its file on SIGTERM, which `ordo history record` does not do |
| A fault in a view change | Each site polls its own status, and is killed as soon as it is the new sequencer | This killed up to four sequencers in 2 s. It hits a view's first moments, and not the election before them |
| A fault in a rejoin | A second kill when the status is `catching_up` | |
| A fault in a schema change | `ADD COLUMN`, `DROP INDEX` and `CREATE INDEX` in a loop on the history's table, then a pause of the sequencer and a kill of the origin | One `CREATE INDEX` was interrupted in each run. All four acknowledged columns were at all sites afterwards |

The schedule is a seeded shuffle of a fixed set: seed 1 for timestamp order, seed 2 for the defaults. A power loss of all
sites counts as one fault. Kills by site id spared the joiner and its donor for 430 s, so that the copy could end; pauses and
partitions did not. Each run was made once.

## The rule for fault windows

1. A kill, a pause, a power loss or an old disk excuses that site, from 0.1 s before the signal to 0.1 s after its start or SIGCONT.
2. An empty disk excuses it until the copy ends, and a disk cap for its duration and 0.5 s on each side. A clock jump and
   packet loss excuse nobody.
3. A site is *healthy* outside its windows, once it has committed again.
4. A partition lasts from the median start to the median end of the probes' gaps. A *hub* is a healthy site with two-way links to
   four other healthy sites. A site is excused for the partition and 0.25 s on each side if, at any time in it, it is neither
   a hub nor linked to one.
5. It is `CUT_OFF`, 0.25 s inside the partition, if it is otherwise healthy and its two-way component has under five sites.
   That gave 7 and 8 such windows.
6. Order, durability and request ids are checked on all attempts. P4 is checked without the attempts of remote clients whose own
   path to the site was cut: 680 and 943.

Faults came faster than sites recovered, so P4 applied to only 63% and 56% of the sites' time. Sites that were down refused their
clients, so the cluster committed about two thirds of the peak. A slower schedule would test P4 for more of the time.

## Results of the first two runs

| | Defaults, `88ba45c` | `broadcast.ordering = timestamp`, `0ff3663` |
| --- | --- | --- |
| Faults; seconds | 101; 643 | 59; 379 |
| Attempts in the history | 1,059,439 | 661,159 |
| Commits; answered reads, a second. Clients of a failed site did not move | 12,640; 117,575 | 12,441; 126,698 |
| Checks of P1 to P3, P5 and request ids | Passed | Passed |
| Rail checks at one site; `ordo_verify` of all nine | Passed; passed | Passed, without the preloaded bookings; passed |
| Share of the sites' time in which P4 applied | 56% | 63% |
| Checks of P4 | **Failed**: 4 `STALL`, 3 `RESPONSE_TIME`, 816 `AVAILABILITY` | **Failed**: 1 `STALL`, 1 `RECOVERY` |
| Longest answer at a connected site | 3.08 s | 2.83 s |
| Longest time from a fault's end to the site's first commit or next fault | 56 s | 60.5 s |
| An empty disk: the copy; until the site served | 222 s; 302 s | Not injected |

These are all violations:

| Run | Circumstances | Violation |
| --- | --- | --- |
| Defaults | A partition of 4 s, whose bridge was copying its rows | For 7 s after it, four sites refused about 99% of their updates as overload. Two stalled, for 3.2 and 3.5 s |
| Defaults | A restarted site lost its lease 5 s after it began to serve, and the sequencer was then killed | A stall of 5.2 s, and 424 errors |
| Defaults | A partition whose bridge was one site, and a kill just after it | Three answers of 3.05 to 3.08 s, and 13 errors |
| Defaults | A site's disk fell below its reserve of 1 GB, which was no planned fault | 376 answers of 53100 in the run's last 8.2 s |
| Defaults | Two forward jumps of a clock, which end the site's lease | 3 errors |
| Timestamp | All sites lost power, and returned at different times | A stall of 4.1 s, in 12 s of refusals as overload. `3dae63d` addresses it, and it did not recur with the defaults |
| Timestamp | A site was killed three times in 36 s | It needed 60.5 s to commit again |

## Timestamp order, `0ff3663`

`ordo_verify` compared 443,512,100 keys and 42.8 GB in 283 s. The rail checks found all 3,447,924 acknowledged bookings. The
generators started with the schedule, so some were still connecting during its first 30 s; the second run warmed them up first.

| Finding | Evidence | State |
| --- | --- | --- |
| After the power loss of all sites, two active sites committed 3 to 12 updates a second for 12 s | Sites that were catching up counted in the majority's delay, and the throttled rate was probably then taken for the capacity, which is kept for 8 s | `3dae63d`. In the second run, no recorded attempt at a connected site got 53000 after the same fault |
| A site needed 60.5 s to recover | After three kills, it had 325,000 entries to apply, and did so at 2.5 times the live rate. It then answered 53000 for 5 s | Open |
| A site became the sequencer 11 s before it had caught up | The role moved for its round trips | `f3750da8`, with `LatencyScenarioTest.givesNoSequencerRoleToSiteThatCatchesUp` |

## Defaults, `88ba45c`

`ordo_verify` compared 454,820,720 keys and 43.8 GB in 308 s. The rail checks read 271 million rows, and found all 6,470,183
acknowledged bookings. The site with the empty disk copied 20.5 GB in 222 s from one donor, through pauses and partitions.

| Finding | Evidence | State |
| --- | --- | --- |
| A throttle outlasted its cause by 7 s | After a bridge partition, sites 1, 2, 4 and 7 committed about 20 updates a second, while sites 6 and 8 committed all 2,150. Site 3 was catching up, and site 9 was copying | [Fixed](../decisions/overload-detection.md) |
| A site lost its lease for 4.4 s, 5 s after it became active | It first reported `cut_off` for 0.5 s with no partition. Restarted sites often do so for 0.1 s. CPU starvation of a cold JVM that receives its clients' backlog is the likely cause | Open |
| Answers of 3.05 to 3.08 s, two of them 40003 | All were at one site that reached the sequencer through a bridge, during the partition or within 4 s of its end | [Addressed](../decisions/overload-detection.md) |
| 53100 at one site for 8.2 s | The disks had 4.4 GB free at the start, the rows grew by 2.3 GB, and this site used 1.2 GB more for a time, probably to compact. The space returned by itself | The documented behaviour. It counts, because the rule has no window for it |
| Three errors when clocks jumped ahead | The lease ends by the wall clock too, and a waiting resolution failed at once instead of waiting for the next lease, which came 0.1 s later | [Fixed](../decisions/overload-detection.md) |

Some restarted sites did not work off their generator's queue within 45 s, and its requests then took 4.4 s, while the recorder's
clients at the same site were served normally. No check counts a queue at the client.

## Defaults, `11f623d`

This run repeated the check after the work on [overload](../decisions/overload-detection.md) and [restarts](../decisions/cold-start.md), with seed 3 and the same
rule. It was made once, after 160 s of load. Its set had seven more faults, among them a kill of the joiner during its copy.

The 112 faults were 37 kills, 28 pauses, 18 clock jumps, 16 partitions, 5 power losses, 4 disk caps, 2 periods of loss, an old disk and an empty
one. Eleven kills hit a new sequencer, three a site that was catching up, and three a `CREATE INDEX`. The cluster reached view 55. Eleven
partitions had a `CUT_OFF` window, and the clocks differed by up to 25 ms. Rule 6 left out 765 attempts, of which 118 took over 3 s.

`ordo verify` compared 463,696,452 keys and 44.7 GB in 357 s. The rail checks read 274 million rows, and found all 8,864,392 acknowledged bookings.
All sites had the three acknowledged columns, and none had the interrupted index.
No recorded attempt at a connected site got 53000, and no clock jump caused an error.

| Finding | Evidence | State |
| --- | --- | --- |
| Sites 2 and 7 stalled for 2.6 and 2.8 s, from 0.4 s after a bridge partition healed | Both had committed through the relay in 200 to 230 ms. They fell to `catching_up` while the other relayed sites returned to direct latencies. `Peers` leaves a relay once heartbeats pass; if another lane is still dialing then, its frames are dropped. That fits, but was not reproduced | Open. Try keeping the relay until all lanes are connected |
| `RECOVERY` of 71.5 s at the joiner | The checker starts a recovery at every site when a majority returns, even inside that site's own window. The copy ended 44 s after that; from then it took 34 s | It counts, because no check changes after a run. The next longest took 29.5 s |
| A rehearsal of 55 s, on a build seven commits earlier, failed P4 | Its faults were a clock jump, two partitions and a power loss of all sites. All committed 5.5 to 8.3 s after their start. Site 4 lost its lease 15 s after it became active, 7 s after its new generator began, and applied nothing for 3 s | Open. A cold JVM under the full load is the likely cause; a pause of its virtual machine was not excluded |
| Reads queued at the generator after a cold start | After the last power loss they were over 2 s late for at least 40 s at seven sites. On the slowest machine they were so almost throughout, also before the first fault, with one idle core | Open. No check counts a queue at the client |

Two things differed from the plan. Site 7's generator was still connecting when its site was killed, and exited, so that site had only the
recorder's load for 240 s. The sites logged their admission control's samples, 20 lines a second.

### The change stream

Two consumers, written for this check, followed a publication of the history's two tables. Each took its slot's snapshot under load, moved
to a random site within 6 s, and wrote what it received to a file. One resumed at its own position, and one at the slot's. The files were
compared with the history afterwards:

- Each transaction holds exactly the appends of one attempt that was not aborted, in the order of its statements.
- Each change adds one element, and the snapshot with all changes gives the final rows.
- Each of 427,000 reads of these transactions saw the list that the stream gives at that point, so its order is the serial one.
- Each of 51,000 escrow values is the previous one plus the client's difference.
- Both consumers got the same changes at the same positions.

All of that held. Deleting, repeating or moving one line of a file made the comparison fail. The first consumer got no transaction twice.
The second got 9,836 twice, of which it had confirmed 2,328, in four sessions. The manual had said that a confirmed transaction is
not sent again. A confirmation has no acknowledgement, and a site that fails cannot store it, so the manual was corrected.

## Review of the changed fault tests

Each change from `601185d` to `88ba45c` in the checker, the scenarios and the simulation was read for a looser limit, timing,
workload or seed.

| Change | Verdict |
| --- | --- |
| `view-change-crash` counted updates that waited for the congestion window as in flight | **Weaker**: most of the 30,000 were not in the broadcast. The scenario now runs with a window of 16 MB, which restores that |
| It first cuts a follower off for 180 ms | Accepted. That restores the former failure timeout, so the scenario does not cover the shorter one |
| The checker takes 53100 for a refusal | Accepted. It is no longer an `UNEXPECTED_ERROR` at a failed site. It still fails `AVAILABILITY` at a connected one, and must now leave no commit |
| Replicas do not count toward the checker's majority | The same for sites |
| `ContentionTest` counts a failed commit as a refusal, and not as a commit | Stricter |
| `RandomSimulation` has new options | With the old ones it draws the same values |
| `ModelCheckTest` skips without spin | Accepted, because CI fails on a skipped test |
| `PointInTimeRecoveryTest` damages the last segment that the restore needs | The old test could damage one that was never read. The assertion is the same |
| `RocksStoreTest`, `SiteProtectionTest`, `ReplayBudgetTest` | They follow changed behaviour. The first no longer requires that the oldest snapshot is the one that expires |

From `04952cf` to `f5e3d64`, the scenarios, the availability checks and the simulation's fault tests only gained cases. The workload of `overload` then
[changed](../decisions/overload-detection.md), with the same clients, durations and assertions.
