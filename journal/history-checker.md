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
| After a power loss, no site started: `ordo.conf` was empty | The site's directory had been copied to its machine minutes before, and nothing had synced it | A starting site syncs its configuration and its files. The test's set-up now syncs too, so no later run confirms this fix |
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
