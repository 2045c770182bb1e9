# An independent check of row deltas, failover and the upgrade

A model that wrote none of the code recorded what clients sent and received on unchanged processes, and checked the records with its own checker, which is not in the
repository. Other tests and builds shared the machine's 32 cores. The steal was not recorded.

Every write extends a hash chain in a row of up to 9 KB, so each returned value names one state. Ten clients at each node run replayed calls, pipelines, blocks, locks,
shared request ids, escrow updates and reads. Three clients roam, one runs builds, and a consumer of the change stream moves between the nodes. The faults are drawn from
kills, pauses, restarts, partitions, packet loss, an empty disk, and power losses that drop the unsynced writes of an ext4 image.

## The runs at 4681343c

They ran at the same time, at a load average of up to 158.

| Run | Attempts | Faults |
| --- | --- | --- |
| 5 voters and a replica | 109,572 | 7 |
| 3 voters and 2 standbys | 111,977 | 9 |
| 3 voters and a replica from ad6e011f: upgrades after SIGTERM and SIGKILL, two rollbacks, an empty disk, a finalization while a site is down, and a restore of ad6e011f's backup | 83,759 | 12 |

| Promise | Checks | Violations |
| --- | --- | --- |
| P1: all nodes end with equal rows | 15 | 0 |
| P1: an aborted attempt leaves nothing | 17,188 | 0 |
| P1: an acknowledged commit is stored with its returned values | 226,464 | 0 |
| P1: an unknown outcome is atomic | 1,214 | 0 |
| P2: each stored write is the serial result | 244,765 | 0 |
| P2: final rows equal the model | 180 | 0 |
| P2: no cycle of dependencies, pipeline order and stream order | 3 | 0 |
| P3: a read has the client's own commits | 79,990 | 0 |
| P3: a read sees committed versions | 80,060 | 0 |
| P3: a strict or locking read is current | 7,835 | 0 |
| P3: an unmarked read is at most a lease old | 79,990 | 0 |
| P4: a connected site answers within 3 s | 256,657 | **3** |
| P4: a connected site commits or aborts | 256,657 | 0 |
| P5: a cut-off site commits nothing, and marks its reads | 645 | 0 |
| A backup and the archive restore the final rows | 3 | 0 |
| A backup has every earlier commit | 3 | 0 |
| A request id commits once, and OD001 is true | 13,864 | 0 |
| A resolution is true | 108 | 0 |
| Builds lose no write | 9 | 0 |
| Each node commits within 60 s of a fault's end | 28 | 0 |
| Escrow keeps its sum and bounds | 3 | 0 |
| Lock holders that commit never overlap | 4,965 | 0 |
| No log shows a divergence or an internal error | 15 | 0 |
| No process exits by itself | 135 | 0 |
| Only documented errors occur | 305,308 | 0 |
| Sequence values are unique | 244,765 | 0 |
| The checker detects a corrupted record | 21 | 0 |
| The stream has each commit once | 3 | 0 |
| The stream has each commit whole, with its final values | 226,774 | 0 |

The three late answers came in the first seconds of the load on five new sites, before any fault. The two that were examined took 3.4 s.
A control with the same layout and seed, at a load average of up to 39, passed all checks with 56,159 attempts and 7 faults.

## Every earlier failed run

None lost a commit or gave a wrong answer. Two short runs of fbc5a86d at load averages of 37 and 50 passed all checks, with 34,891 attempts and 8 faults.

| Commit | Voters, standbys, replicas | Attempts | Faults | Load average | Answers over 3 s | Refusals or unknown outcomes at a connected site | Recoveries over 60 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fbc5a86d | 5, 0, 1 | 127,236 | 16 | 107 | 11 | 64 | 0 |
| fbc5a86d | 3, 2, 0 | 129,248 | 14 | 109 | 11 | 0 | 0 |
| fbc5a86d | 3, 0, 1, upgrade | 67,602 | 12 | 109 | 6 | 3 | 0 |
| ff408d97 | 3, 0, 1 | 39,756 | 4 | 142 | 1 | 0 | 0 |
| cd5385fc | 5, 0, 1 | 89,286 | 7 | 189 | 13 | 50 | 1 |
| cd5385fc | 3, 2, 0 | 98,151 | 8 | 182 | 42 | 990 | 1 |
| cd5385fc | 3, 0, 1, upgrade | 95,546 | 12 | 178 | 12 | 23 | 1 |

These resemble the known shortfall on saturated cores, but their causes were not isolated. Four refusals at fbc5a86d were the checker's mistake: a fault had ended an idle connection.

In three of the first four runs, the consumer lacked the end of the stream. At ff408d97 it had reached the documented stop at a reused column name. The other two had a correct prefix, and
their error was not logged. With `stop_at_ddl 'off'`, every later run received all commits.

## Overlapping transactions, repeated serially on PostgreSQL 15

| Subject | Commit | Commits; overlapped ones | Result |
| --- | --- | --- | --- |
| Partial replay, triggers, ranges, exclusion constraints | ff408d97 | 2,761; 1,133 | Equal |
| Row deltas, with escrow columns, triggers, savepoints and moved rows | ff408d97, cd5385fc | 3,288; 1,257 | 14 differences of three kinds, none a bug: the limit of an index key, the row order of a key update, and a skipped row that was locked |
| `MERGE` | A draft | 3,274; 1,008 | Equal |
| Partitions | Two drafts | 4,150; 1,464 | **A detached partition kept its parent's row triggers** |

The draft of `COMMIT` in procedures **lost and duplicated commits**. Of two pipelined calls, the second resumed the first one's continuation instead of running: 173 of 840 calls were
wrong, and none without pipelining. 4681343c contains none of these drafts. Both bugs are fixed in a later draft, on which their scripts pass.

The audit log showed no password and no forged line for 11 statements and 2 logins that tried to cause one. The 55000 of a `CREATE INDEX` across a finalization was already fixed:
`SchemaChangeDriver` restarts the steps, and `OnlineChangeAcrossUpgradeTest` finalizes at each of them. That was reviewed, but not repeated on processes.

## Not run

Nine sites, 40 GB and the peak's rate; spilled transactions under faults; a full disk; clock faults; the expiry of request ids. No run confirmed that it had reached parallel replay,
or the handover of a sequencer that is starved of CPU.
