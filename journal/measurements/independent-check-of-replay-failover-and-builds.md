# An independent check of partial replay, failover, storage and builds

A model that wrote none of this code recorded what clients sent and received on real processes, and checked the records with checkers of its own, which are
not in the repository. The machine's 32 cores were shared with other tests. Each site had an ext4 image. A power loss killed the site and kept only what had
reached that image, and a stall blocked its fsyncs.

## The runs at 966fa918

No run had a violation. The load average was about 45.

| Run | Nodes | Attempts | Faults |
| --- | --- | --- | --- |
| A shop with locks, claims, escrow and request ids, a third of it through PgBouncer | 5 sites, a replica | 49,944 | 22: kills, pauses, partitions, slow links, an empty disk, stalls, and power losses of one or all sites, also during a stall |
| Pipelines of up to 100 commits, and clients that read their commits at other sites | 3 voters, 2 standbys, a replica | 106,833 pipelined, and 40,761 reads | 16 of the same kinds, with 3 commanded takeovers. `engine.read_hold_delay` was 90 ms, and `standby.takeover_timeout` 2 s |
| Bulk writes, range deletions and old snapshots, against a model | 3 sites | 703 commits | 3 power losses, one with a second during the restart |
| Migrations of 40,000 rows beside writers | 3 sites, a replica | 60 migrations, 7,115 writes | 6 power losses |

| Promise | Checked | Violations |
| --- | --- | --- |
| P1: an acknowledged commit is stored at every node | 135,367 | 0 |
| P1: a failed attempt of the shop is absent | 11,880 | 0 |
| P2: a function on a hot row gives its serial result | 109,171 | 0 |
| P3: a client reads its own commit at another node | 49,003 | 0 |
| P3: a read sees a prefix; an unmarked read is fresh | 21,166; 20,912 | 0 |
| P4: an answer within 3 s at a connected site, in the shop | 49,944 | 0 |
| P5: a cut-off site commits nothing, and marks its reads | 85 | 0 |
| A request id commits once; a retry's answer is true; a resolution is true | 20,902; 1,815; 3,454 | 0 |
| Holders of a lock exclude each other; a former holder commits nothing | 23,911; 8 | 0 |
| `SKIP LOCKED` allocates a row once | 14,110 | 0 |
| An escrow column keeps its sum and its bounds | 4,099 | 0 |
| Sequence values are unique | 36,841 | 0 |
| Rows and old snapshots equal the model | 3,488 | 0 |
| A built index is complete, and a new constraint holds | 430 | 0 |

At e39db822, the shop passed 18,135 attempts under 8 faults. `SerialComparisonTest` passed seeds 21 to 24 there, with 39,660 commits and 16,059 other transactions under 8 faults.

## Directed comparisons, on one site

| Comparison with the serial execution | Commit | Result |
| --- | --- | --- |
| A transaction beside DDL: results, catalog and rows | 966fa918 | 3,021 committed pairs were equal |
| A PL/pgSQL body whose rows change before its commit | 966fa918 | 3,059 commits were equal. 1,431 of them were partial replays |
| Spilled transactions and builds, with savepoints, locks and concurrent writes | 620a0afb | 27 cases were right |

## Every failed run

| Commit | Run | Failure |
| --- | --- | --- |
| cc88ac5e | Five runs of `SerialComparisonTest`, as it was written | [Three bugs, now fixed, and mistakes of the test](generated-tests.md) |
| acdfb8c9 | `SerialComparisonTest`, three of six seeds | The repeated notices of that list, before their fix |
| 22381fa0, b37c3f06 | `SerialComparisonTest`, one seed each | Mistakes of the test, in that list too |
| 9661b6ce | Transactions beside DDL | `SET CONSTRAINTS` committed after a concurrent drop of its constraint. It is fixed |
| 244c0a7a | PL/pgSQL bodies | The checker took the documented 23505 at COMMIT for a difference |
| 22381fa0 | The shop: 39,385 attempts, 13 faults | **P4:** four answers took over 3 s, at a load average of 123. The two that were examined took 3.07 and 3.29 s, outside any fault |
| 9bb3bcf3 | Pipelines: 54,405 attempts, 5 faults | **P4:** four answers took 3.0 to 3.1 s before the first fault, at a load average of 129 |

The causes of the late answers were not isolated. They did not recur at a third of that load.

## Not run

Nine sites, 40 GB and the peak's rate; an upgrade or a rollback; backups and the archive during a stall or a build; clock faults; the expiry of request ids;
`escrow = overwrite`. No run confirmed that it had reached parallel replay, which needs a backlog.
