# Independent checks of the fixes of 0.5.0

All ran on one virtual machine of 32 cores, which other tests shared unless a row says otherwise. [The bugs](../bugs/README.md) have each find.

## Tests that read the code

| Part | Commit | Finds | The worst |
| --- | --- | --- | --- |
| Core | e16199f4 | 5 | A duplicate `regclass` key beside a build halted all sites |
| Clients and connectors | e16199f4 | 11 | A COPY beside DDL lost rows; a procedure's ROLLBACK was committed |
| Operator's tools | e16199f4 | 6 | A full disk beside a dead site stopped the cluster |
| Fixes of SQL and privileges | To 367fb8c1 | 11 | Three more ways into another role |
| Fixes of locks and builds | To 9346570b | 9 | A fix made a build depend on each site's cache of patterns, and lost a commit |
| Fixes of the stream, backups and the upgrade | To 3e8844bb | 4 | A replaced publication hid changes |
| Fixes of the store, takeovers and request ids | bbbb81e3 | 5 | A fix kept a site from resuming after a full disk |
| The last fixes | e0775f93 | 3 | A tenant gets OD001 for another's commit |

Of the 32 finds in the fixes, 19 were regressions (model-labelled). Only read, and not run, were the fixes of a replay's depth, of the voters of builds, of the plan cache in builds, and
the second fixes of full disks and of cancel requests.

## Records under faults

| Run | Commit | Attempts | Faults | Result |
| --- | --- | --- | --- | --- |
| A mixed load that PostgreSQL repeats in the stream's order; 3 sites, a standby and a replica | 0ba0c430 | 58,603 and 29,398 | 26 and 12 | No loss, divergence or wrong answer. Six answers took 3.00 to 3.25 s while all sites restarted. The known conflict of filtered scans showed in 9 of 9 probes. A site with slow fsyncs left service for 6 s, as documented, and one lock violation was an error of the checker |
| `ordo fault-test --sites 9 --standbys 1 --replicas 1 --consumers 1 --rate 500 --random 20 --seed 20270110` | 0ba0c430 | 1,392,757 | 20 | All checks passed. The longest answer at a connected site took 1,782 ms, and 30,079 transactions were in flight in the view change |

The two ran at the same time, on 16 cores each, with a steal of about 6% and load averages of up to 63. The first covers 125 of 211 listed promises, at about 200 attempts a second,
and had no full disk, overlapping faults or mixed releases.

## The second set of tests

| Part | Commit | Finds | The worst |
| --- | --- | --- | --- |
| Core | 71122c50 | 8 | A rolled-back build escaped certification |
| Clients and connectors | 71122c50 | 6 | DDL in a function of ALTER TABLE lost rows, and sites differed |
| Operator's tools | 71122c50 | 6 | A slow clock made a restore pass its target |
| Fixes of SQL, locks and sequences | To ec0acee3 | 8 | Two fixes gave committed rows equal sequence values |
| Fixes of the order, admission and access | To ec0acee3 | 7 | A fix left procedures partly committed |
| Fixes of the store and of restores | To 1f41e3eb | 5 | A fix let an oversized index disable a site |
| The last fixes | To ce34eeea | 3 | `max` of wide values ended a site |

None of them ran pgjdbc, HikariCP, PgBouncer or HAProxy. The fixes of `min` and `max`, and of a replica after two forced recoveries, had no independent test.

| Record | Commit | Attempts | Faults | Result |
| --- | --- | --- | --- | --- |
| Four runs of the mixed load, with an upgrade from 0.4.0 and power losses that undo renames | 71122c50 | 113,685 | 73 | No loss or wrong answer. A takeover stalled a site with a slow disk, which is fixed. Two answers took 4.1 and 3.2 s under overlapping faults, and 7 late ones on saturated cores were not judged |
| The same checker: 3 sites, a standby and a replica on 8 cores, beside other tests | ae3bd46f | 87,867 | 37 | No loss, wrong answer or late answer. Its check of one vote in each region failed, because it had added a removed site again as a voter after the standby had got its vote |

That checker covers 181 of 211 promises at least in part. Its newer checks were not tried on planted errors.

`ordo fault-test --sites 9 --standbys 1 --replicas 1 --consumers 1 --rate 500 --random 30 --seed 20270111` passed all checks at ae3bd46f, on the otherwise idle machine with a steal of 0.2%.
It had 1,563,053 attempts and two takeovers. At connected sites, the longest answer took 1,729 ms, and the longest stall 1,040 ms.

## The third set of tests

| Part | Commit | Finds | The worst |
| --- | --- | --- | --- |
| Core | da82c549 | 4 | `count` of wide values in many groups ended a site |
| Clients and connectors, with pgjdbc, HikariCP, PgBouncer, HAProxy and Debezium | da82c549 | 6 | A re-execution stored one tenant's rows as another's |
| Operator's tools, with a rollback to 0.4.0 | da82c549 | 6 | A survivor committed a replica's transactions of a lost history |
| Fixes of SQL, locks and re-execution | d6af23b4 | 8 | A replay ran as a revoked role |
| Fixes of the store and of replicas | b9540418 | 5 | A hung backup volume blocked a rejoin |
| Fixes of the stream, passwords and request ids | 2e74fc47 | 5 | A fix replaced an unrelated constant by a password verifier |
| Fixes of admission, elections and spills | 2dd58d67 | 4 | A fix starved costly updates for 16 s |
| Later fixes of roles and aggregates | 0ef823ae | 5 | A fix made a cascade cubic in the number of tables |
| Later fixes of takeovers, replicas and restores | To 853c67d1 | 1 | A fix halted two small sites beside a dead one |

At da82c549, a new checker recorded 42,539 attempts under 60 faults, and covered 189 of 211 promises at least in part. It found no loss, wrong answer or answer after 3 s, with a steal of at most 1%.
Of its 11 violations, eight belong to three of the finds, two of them only probably, and three were errors of the checker. It detected 30 of 30 planted errors; its probes had none planted.

The demo passed at 853c67d1.

At eabc6bfb, that checker recorded 41,807 attempts under 63 faults, on 8 cores beside other tests. It covered 191 promises, and found no violation.

`ordo fault-test --sites 9 --standbys 1 --replicas 1 --consumers 1 --rate 500 --random 50 --seed 20270112` passed all checks at eabc6bfb in its only run, on the otherwise idle machine with a steal below 0.1%.
It had 3,263,588 attempts, and three view changes with transactions in flight. At connected sites, the longest answer took 2,367 ms, and the longest stall 1,006 ms.

A last test of the fixes, at 9b2b03a5, found five bugs. The worst, a regression that exhausted the heap with 8,400 tables, is fixed; that fix had no independent test.

## The fourth set of tests

| Part | Commit | Finds | The worst |
| --- | --- | --- | --- |
| Core | d8342b12 | 3 | A load beside locked exclusion keys stalled all sites |
| Clients and connectors, without pgjdbc, pools or Debezium | d8342b12 | 7 | A cast to `char(n)[]` in a build ended all sites |
| Operator's tools, with an upgrade, a rollback and over 25 restores | d8342b12 | 7 | The finalization emptied an exclusion constraint, which then accepted overlaps |
| Fixes of privileges and request results | ff5b9587 | 4 | A nested cascade changed the guarded search path |
| Fixes of SQL and of the upgrade | ff5b9587 | 4 | A fix let a restored unique index accept duplicates |
| Fixes of recovery, membership and exclusion locks | 5a1307f1 | 2 | An outvoted replica on a full disk came back with its wrong row |
| Fixes of admission and of the outbox | 5e574278 | 3 | A fix refused batch jobs. Another had weakened a test |
| Fixes of dumps, COPY and padding | To 4310b21f | 3 | Padding through JSON still ended all sites |
| Later fixes of locks and referential actions | To 88b00d9f | 2 | A cascade got 42501 although its trigger had its own path |
| Later fixes of padding, admission and shutdowns | To 95eea4e7 | 2 | An array constructor's padding still ended a site |
| The fix of that padding | 95eea4e7 | 2 | A wide constant matched no partial index |
| Its correction | 242b891c | 2 | So it did in a batch of 300 rows |
| Its second correction | 3f8ba8ae | 2 | Wide constants in a CHECK still end a site |

None found a lost commit. At d8342b12, the extended checker ran with production's compiler flags, and had 32,000 to 40,000 transactions in flight in a view change, on hot rows and in a rejoin of 200 MB.
It covered 196 promises, and its two violations were its own errors. A second run with the default flags had one violation, which coincides with a step that turns replay off, and its rejoin had too few transactions in flight.
A further run of 819,000 pipelined transactions under 12 faults had 33 answers after 3 s. The three that were examined followed a total power loss on saturated cores.

At 95eea4e7, that checker ran with production's compiler flags on 8 cores of its own, beside other tests and without steal. It recorded 34,760 attempts under 48 faults, and 327,764 pipelined sales with up to 39,978 in flight
in those three failures. It covered 195 promises, and found no violation. In its mixed load, the longest answer took 1.8 s, and 2.8 s at a site with a fault.
