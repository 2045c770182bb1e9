# The history checker and the fault tests

## Problem

The simulation models the log files, RocksDB, the sockets and the process. A check from outside, on real processes, has
to cover the rest, and has to scale to millions of transactions.

## Choices

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How to learn the version order | Appends of unique elements to lists, and one read of all lists at the end | Ordo's own seqnos: the checker would trust what it checks, and would not run on PostgreSQL |
| How to store a read | Its length, last element and a rolling hash | The whole list, which makes a history quadratic in a list's length |
| How to check real-time promises | Extra edges in the dependency graph, through a chain of one node for each acknowledgement | Comparing each read with each earlier commit of its key, which misses transitive violations |
| When a site is "connected" again | At its first commit after the fault | The site's own status, which again trusts the system |
| What a fault on separate machines did | A probe process beside each site, which shares its fate and logs whom it hears | The fault schedule's times, which say when a fault was requested |
| 30,000 transactions in flight | 36,000 connections, in a process for each site, while the sequencer's output is blocked | Pipelining, because nothing after a COMMIT runs before its outcome |

The checker itself was checked on PostgreSQL 15: cycles at READ COMMITTED and REPEATABLE READ, none at SERIALIZABLE.

## What it found in Ordo

| Finding | Cause | Fix |
| --- | --- | --- |
| A full disk ended the process with code 70, in one case after space had been freed | A RocksDB flush that met ENOSPC failed the store for good | The store stalls and resumes, and the site shows `disk_failed` |
| `OWN_COMMIT`: a restarted site answered a `stale` read without the client's commit, which that very site had acknowledged | `stale` mode needed no lease at all, and a restarted store is behind its log | No table data before the process's first lease |
| After a power loss, no site started: `ordo.conf` was empty | The site's directory had been copied to its machine minutes before, and nothing had synced it | A starting site syncs its configuration and its files. The test's set-up now syncs too, so those runs did not confirm the fix; [a later one](#a-freshly-copied-directory) did |
| A site on an old disk answered a `stale` read with "relation does not exist" | Planning ran on the old catalog, before the refusal of table data | Planning errors before the first lease become 57P03 |

The second was found by luck, in the three-site test. Nine-site runs had missed it: the keys move on every 3 s, and a
restart took longer than that, so no read touched an old key. The pollers now read their client's last commit, and
reproduced it in the first scenario.

## Where the tests were wrong

| Symptom | Cause | Replacement |
| --- | --- | --- |
| Stalls and answers of 3 to 6 s at a recorder's start | The client JVM was deriving SCRAM keys, at a load average of 75 to 128 | Connections are opened before the recording starts. Reconnections are still timed |
| A broken connection at a connected site | An idle client noticed late that its site had been killed | Excused only if the connection is older than a fault of that site |
| `hold_count` one below the acknowledged count | A hold that matched no row still commits its request id. The load generator took `committed` for "held" | Such a hold stays unknown |
| The first full-disk run missed an exit | The repair step started any site that was down | A site that exits by itself is a failure |

One read in 619,673 attempts was refused at a connected site, at a load average of 128 on 32 cores. The sequencer had
been killed, and its successor twice heard no peer for 400 ms over loopback and resigned. Its leases ran out after a
stall of 2.1 s. That run failed, and was not repeated; starvation of the process is the likely cause.

The three-site test failed once on two pinned cores, with restarts of 60 to 88 s and stalls of 3.8 s, while the rest of
the machine was busy. Its logs were gone, so the cause is unknown. On two idle cores a restart took 14 s, and the test
passed.

## Nine machines

| Run | Seed | What went wrong |
| --- | --- | --- |
| 0 | 1 | Stopped after the first total power loss, which emptied the unsynced configuration files |
| 1 | 1 | 6,693 unknown elements; the examples all came from one recorder, and the aborted attempts' recorders had been left running. 227 refusals or failed connections at connected sites, 190 of them while the only bridge of a partition was rejoining. Site 6 needed 63 s to recover from its second power loss. 429 reports of wrong service at cut-off sites, and 5 stalls before the first fault, were the test's: restarted sites that had never held a lease, and recorders that started up to 9 s apart. Some connections failed at a healthy site, probably because the reconnecting load generator had used up its machine's ports |
| 2 | 2 | The wrong error above. 21 refusals or unknown outcomes at connected sites, mostly `strict` reads whose barrier returned after the lease had run out; the read does not wait for a lease again. Two reports at a cut-off site were idle connections that an earlier kill had broken, which the check still counts. One load generator did not start |
| 3 | 1, first 262 s | No violation, but four of nine load generators timed out while connecting, probably while the set-up had paused their sites to copy the disks |

A wall-clock profile of a site in catch-up refuted the first guess, cold disk reads: `pread` was 3% of the apply thread.
The thread got 0.37 cores of a machine that was at 6.2 of 8, with 1.2 in the JIT compiler and 2.0 serving clients. In
run 1 such sites applied 0.3 to 1.5 times the live rate. Refusing logins cheaply during catch-up is the next thing to try.

## Reaching the peak

The runs above had their generators on separate machines, and could not offer the reads: the virtual network costs a
site's machine 1.5 cores at 9,000 packets a second. The generators now share the sites' machines, and only the recorder
has its own. That raised three problems.

| Problem | Choice | Rejected, and why |
| --- | --- | --- |
| A power loss also kills the machine's generator, whose record the rail checks need | The site is frozen with SIGSTOP, the generator saves its record, and 4 s later the power is cut. Unsynced writes are dropped for about a minute, so the disk is as at the freeze | A journal of each request in the generator, which would cost CPU in every benchmark |
| The disks hold 8 GB, and the rows grow by 200 MB a minute | Runs of 55 faults in 10 minutes, each from a fresh import of 25 million seats | One run of 20 minutes on fewer seats, in which half of the sales would find their seat taken |
| The recorder is 2 to 96 ms from the sites, so its time between commits is 500 to 750 ms without a fault | Stalls come from the generators: the p99 of the worst second at the sites that the fault did not hit | |

A seeded shuffle of a fixed set of faults gives each schedule, so that no run lacks a kind. Half of the faults of one site
hit the usual sequencer, also while it is still recovering.

| Run | Commit | Faults | Result |
| --- | --- | --- | --- |
| Seed 1 | `90c9a74` | 55 | The first check reported 903 refusals and two stalls. All were at the two sites that fault 54 had cut off: the partition began 5.6 s late, and the script that matches the probes' gaps to faults looked only 5 s ahead. With that window, the same history passes. The rail checks and `ordo_verify` passed. One generator exited at its start on a 57P03, so generators ran for 89.5% of the time |
| Single faults | `d6fdbff` | 18 | All checks passed, but the targets were missed; see below |
| Seed 2 | `c34d221` | 55 | The first check failed P4 and P5. Each power loss had delayed the later partitions, by 8.6 s in the end, so three had no window and one had a wrong one. With windows matched by shape, 238 refusals and 7 stalls remained, all while a bridge was itself paused and no majority existed. With the rule that a bridge's outage excuses all sites, the history passes. The rail checks and `ordo_verify` passed. Partitions that cut off the sequencer stalled commits for up to 1.8 s |
| Single faults | `358912d` | 18 | All checks passed. The figures are [below](#single-faults) |
| Seed 3 | `f49a3f4` | 0 | Void: the faults were never started, and the recorder timed out |
| Seed 3 | `f49a3f4` | 55 | **Failed**: 462 refusals and a stall of 6.9 s at site 1; see below. All other checks passed |
| Seed 4 | `f49a3f4` | 55 | All checks passed, with no correction of the windows |
| Rolling upgrade | `d9158f9` to `f49a3f4` | 9 | **Failed** `AVAILABILITY`: five 57P01 at site 8, which ended 147 to 168 ms before its SIGTERM was logged. Its clock was then measured 256 ms ahead of the recorder's, and a window's margin is 100 ms. The history was not checked again. All other checks passed, and the cluster version rose to 2 |
| Rolling upgrade | `d9158f9` to `4b63fbe` | 9 | All checks passed, and no update failed at the other sites. The cluster version rose to 2 |

In seed 3, site 1 kept only its link to site 2 for 4.1 s. Site 2 had been killed 9 s before, listened again 1.5 s into the
partition, and was rejoining until 1.8 s after it. The script had counted site 1 as connected, although
`sequencer-one-link` excuses such a site. Under the rule that a site with one link is unavailable if its only peer is, the
same history passes, with the other eight sites unexcused. That rule had a separate review. Site 1 needed
4.6 s from `catching_up` to `active`, 2.7 s of them after the partition had ended; the cause was not examined.

After two hours, the sites' clocks differed from the recorder's by -30 to 256 ms. That shifts the fault windows, but no
check of order, because one recorder took all times. The next runs should measure the offsets first.

So three of the random runs passed only after a correction of their fault windows, each time for a fault that had
happened otherwise than scheduled. No correction touched a check of the order, of durability or of the rows.

In the first two runs, the checks passed while the generators showed three faults that the checks do not count, because 53000 is a legal
answer and the stalls were under 3 s:

- When four followers died and the quorum moved farther away, admission control took the latency for a queue. It refused
  36,837 updates in 5 s. Each isolation of the sequencer cost 700 to 4,800 refusals in the same way.
- One of three isolations of the sequencer stalled commits for 1.23 s, and the loss of sites 3, 4, 6 and 8 for 0.73 s.
- Under a bridge, 6,600 and 36,500 requests timed out. Part of that was the generator: its 563 connections a site carry
  the peak only up to a latency of 250 ms. Later runs have 1,200.

`bf65e48` fixed the stalls and the loss of four followers, later commits the refusals after an isolation, and no request has timed out under a bridge since.

The import that the first two runs started from was copied wrongly to eight sites: one table file differs by site. Those sites
reported a damaged store and copied the rows, in the single-fault run during its first 30 s.

### A freshly copied directory

Nine directories from `ordo init` were unpacked without a sync and started. About 8 s after two tables had been committed, all
nine machines lost power. A control file, written beside each directory after the start, was empty afterwards. All sites
restarted without a suspect disk, and had both tables' rows.

## Datagrams in the emulator

Local clusters had used only TCP. A datagram names its source but not its destination, so the emulator has a UDP port for
each site, and forwards from the source's port. The accepting site answers to that address without knowing of a proxy.

The first version read a capped link's connections in a fixed order, so one could starve the heartbeats. It now shuffles
them. `slow-site` found in both versions that a sequencer with slow links was never replaced: the eight healthy sites
stalled for 2.3 s at a time. `1b88e11` replaces it.

## Overload on real processes

| Design | Result |
| --- | --- |
| Links capped at 1.5 Mbit/s, and 160 clients a site that write 1 KB each | No throttle, but a collapse: for 30 s nearly all answers were 25006, 57P03 or 40003. It ended 0.4 s after the cap. It failed twice after `203a26e`. After `bf65e48` it passed twice, and failed the three times that it ran later. This is `overload-links` |
| 160 clients a site on one row, each replay generating 4,000 rows | Statements ran for over 500 ms, so they were not replayed, and the scenario did not expect their 40001. Sites lost their leases, and answers took up to 4.3 s |
| The same with 2,000 rows, and 40001 accepted during the overload | Every site throttles, and admits all clients 2 s later. This is `overload` |

With the line that reopens the window removed from `AdmissionControl`, the scenario fails with 288 refusals.

On nine machines, bursts of 120,000 updates/s for 8 s overloaded only the first of three runs, and no update failed after
any of them. The bursts of 200,000/s are [below](#other-runs).

## Results on 25 million seats

[The runs at 40 GB](../measurements/fault-runs-at-full-size.md) came later.

Each site had a virtual machine of 8 cores with the rail workload's delays, and shared it with a generator of its ninth of
the peak: 20,000 updates and 200,000 reads a second on 25 million seats, with 1,200 update connections a site. A tenth
machine, 2 to 96 ms from the sites, recorded the history.

### Random faults

A fault came about every 10 s, often while other sites were still recovering: kills, pauses, power loss that drops unsynced
writes at one or all sites, partitions of seven shapes, empty and old disks, disks capped at 10 operations a second, packet
loss, and clock jumps of up to an hour. Some hit a view change, a state transfer or a schema change.

| At `f49a3f4` | Seed 3 | Seed 4 |
| --- | --- | --- |
| Faults; seconds | 55; 576 | 55; 568 |
| Updates offered a second; a machine's generator stops with its power | 19,115 | 19,046 |
| Updates failed a second, at the sites that were down too | 2,235 | 1,842 |
| Reads answered a second | 153,183 | 162,134 |
| Attempts in the history | 303,805 | 315,757 |
| Checks of P1 to P3 and P5; rail checks at each site; `ordo_verify` | Passed | Passed |
| Checks of P4 | Failed at one site; see below | Passed |
| Longest stall; longest answer | 1.7 s; 1.7 s, apart from that site | 2.4 s; 2.4 s |
| Longest time from a fault's end to the site's first commit | 35 s | 24 s |

In seed 3, a partition left one site only a link to a site that was dead and then rejoining. The schedule counted it as
connected, so its 462 refusals and its stall of 6.9 s failed the checks. It served again 2.7 s after the partition's end.
The history passes under the rule that such a site is unavailable when its only peer is, which was added afterwards.

### Single faults

Each ran three times at the peak, at `358912d`. The figure is the update p99 of the worst second at the other sites, which
is 100 to 200 ms without a fault. For kills and partitions, it covers the fault's first 3 s.

| Fault | p99 | Failed updates at the other sites |
| --- | --- | --- |
| The sequencer is killed | 758, 762, 770 ms | None |
| The sequencer is cut off silently | 746, 729, 733 ms | 1,240 to 1,596 refused as overload. In the random runs on `f49a3f4`, none was |
| One other site is killed | 226, 198, 258 ms | None |
| Four other sites are killed | 301, 222, 356 ms | None |
| 0.1, 0.3 and 1% loss on all links, once each | 598, 412, 537 ms; no view change | None |
| Four busy loops on every machine | 459, 285, 311 ms; no view change | None |

The longest answer took 1.6 s. While the killed sites restarted, single seconds reached a p99 of 1.1 s.

### Other runs

- **Rolling upgrade.** From `d9158f9` to `f49a3f4` at the peak, one site every 28 s. No update failed at the other sites, and
  all checks passed but `AVAILABILITY`. It counted five answers of 57P01 from a site that was shutting down, because that
  machine's clock had drifted 256 ms from the recorder's.
- **Power loss after deployment.** All nine machines lost power 20 s after their directories had been unpacked without a
  sync. All restarted with every commit.
- **Overload.** Three bursts of 200,000 updates a second lasted 6 s each, at `358912d`. The last update failed 4 to 6 s
  after a burst's end, while the generators still had queues of 3 to 5 s. One burst caused a view change.
