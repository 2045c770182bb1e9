# An independent check of release 0.4.0

The recorder and the checker are those of [the previous check](independent-check-of-row-deltas.md), by a model that wrote none of the code. They now also cover partitions,
procedures that commit, MERGE, spilled transactions, full disks, scheduled backups and the rotation of certificates. The steal was not recorded.

## After the last fix, at 77ed3dd6

Three runs took place at once, beside the test suite, at a load average of up to 121 on 32 cores: five sites with a replica, three sites with two standbys, and the upgrade,
rollback, crash and restore from ad6e011f. They had 234,546 attempts and 30 faults. The upgrade passed every check.

| Promise | Checks | Violations |
| --- | --- | --- |
| A backup and the archive restore the final rows | 3 | 0 |
| A backup has every earlier commit | 3 | 0 |
| A procedure commits a prefix of its transactions | 5,182 | 0 |
| A request id commits once, and OD001 is true | 10,167 | 0 |
| A resolution is true | 220 | 0 |
| A scheduled backup and the archive restore the final rows | 2 | 0 |
| Builds lose no write | 9 | 0 |
| Each node commits within 60 s of a fault's end | 30 | 0 |
| Escrow keeps its sum and bounds | 3 | 0 |
| Lock holders that commit never overlap | 3,201 | 0 |
| No log shows a divergence or an internal error | 15 | 0 |
| No process exits by itself | 146 | 0 |
| Only documented errors occur | 234,546 | 0 |
| P1 all nodes end with equal rows | 15 | 0 |
| P1 an aborted attempt leaves nothing | 15,688 | 0 |
| P1 an acknowledged commit is stored with its returned values | 156,185 | 0 |
| P1 an unknown outcome is atomic | 1,563 | 0 |
| P2 each stored write is the serial result | 167,947 | 0 |
| P2 final rows equal the model | 180 | 0 |
| P2 no cycle of dependencies, pipeline order and stream order | 3 | 0 |
| P3 a read has the client's own commits | 73,662 | 0 |
| P3 a read sees committed versions | 73,769 | 0 |
| P3 a strict or locking read is current | 6,338 | 0 |
| P3 an unmarked read is at most a lease old | 73,662 | 0 |
| P4 a connected site answers within 3 s | 191,215 | 31 |
| P4 a connected site commits or aborts | 191,215 | 659 |
| P5 a cut-off site commits nothing, and marks its reads | 212 | 0 |
| Sequence values are unique | 167,947 | 0 |
| The checker detects a corrupted record | 21 | 0 |
| The run completes | 3 | 0 |
| The stream has each commit once | 3 | 0 |
| The stream has each commit whole, with its final values | 156,646 | 0 |

**Nothing was lost and no answer was wrong, but P4 failed in both fault runs.** The printed cases are answers of 3.1 to 3.3 s, and refusals at sites that had lost their lease.

The same three runs were then repeated without the test suite, at a load average of up to 86. They had 366,022 attempts and 43 faults, and one violation:
an answer of 3.7 s, 26 s into the run with five sites.

## Earlier runs

Sixteen runs, from e323263d to 77ed3dd6, had 949,985 attempts and 116 faults, at load averages of 61 to 330. None violated a check of durability or isolation, and only two passed all checks.

- Most broke P4. In eight, a node needed over 60 s to commit again after a fault. Three of those were aborted for it, so their records were not checked.
- Two more were aborted by errors of the harness. Two further runs, not counted above, reached their time limits without a verdict.
- Four had errors that the checker did not expect. Those that were printed are 0A000 for MERGE on a build without it, 42P17 for a table that was not partitioned, 58030 on a full disk, and
  55000 for a migration whose site had paused. That last message names an advisory lock although the client took none, and is unchanged.

## Finds

| Find | Result |
| --- | --- |
| An exception handler lost its error after a COMMIT | Fixed in 9350f31c |
| 40003 at a procedure's first COMMIT looked like the outcome of the whole call | Fixed in 5880137b |
| A small join got 54000 after its second planning | Fixed in 77ed3dd6 |
| Ordo accepted a procedure's COMMIT in three places where PostgreSQL refuses it | Harmless; not checked again |

## The earlier reproductions

At 380ff49b, 133 of 148 passed, at a high load. `many_truncates_stall_all_sites` had an answer of 5.4 s, and had passed at 6d43f43d, so a regression is not ruled out. `request_id_taken_by_read_only_call` sets its id outside a
transaction, which now gets 25P01, and sells nothing. Thirteen failed in their set-up, and so checked nothing. Five of their logs were read: one set its id in the same way,
one met a row lock, one took an advisory lock before the finalization, and two did not reach their precondition, among them `damaged_sector_loses_commit`.

The demo passed from the package of the final code. Not run: the tests on 2 cores, and this checker at 40 GB.
