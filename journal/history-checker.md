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
