# Certifying large ranges by their changes

## Problem

Certification scanned each range again on the apply thread. A report over 12 million rows that inserted its result
stopped all sites for 1 to 5 s, and for up to 30 s with overlapping ranges. A DELETE of 10 rows that scanned 11,000
aborted 50 of 50 times beside updates of other rows. A migration with CREATE INDEX failed 5 of 5 times at 200 inserts/s.

## Options

Only the last was built.

| Design | Verdict |
| --- | --- |
| A log of written keys in memory, with a scan where a site lacks it | A restarted site stalls. Worse, the two disagree on a key that was inserted and deleted again, which a scan cannot see |
| A stored seqno of the last write for each table | Any write outside the range aborts, so a report on last month never commits |
| A stored log of all written keys | Deterministic, but every sale pays for a rare kind of transaction |
| A stored log that an origin requests for one table, for 2 minutes | Chosen. A sale pays one test of an empty map, and the log is in every checkpoint |

The log starts after the transaction's snapshot. The origin closes that gap with one more scan, on a worker. That and
one commit latency are the price of the first large transaction on a table.

## Two more uses of the log

**Filtered scans.** The origin sends the keys that matched. Replay scans those, the changed keys and its own writes. A row
that failed a condition on its own columns and has not changed fails again. A subquery or a user's function breaks that
argument, even one declared IMMUTABLE, and so does an inner scan of a join.

**Index builds.** The scan of CREATE INDEX leaves the read set. At the commit, each site drops the transaction's entries
of changed rows and computes them from the current rows. Only non-unique indexes on plain columns qualify, so the apply
thread evaluates no SQL. Unique indexes, checks and NOT NULL still conflict inside a transaction block.

## Measurements

Single runs on 3 sites, on a shared machine with a load average of 100 on 32 cores.

| Case | Result |
| --- | --- |
| The report over 12 million rows, beside inserts | The longest gap between other commits was 0.10 s, against 0.13 s beside the plain query. The report gets 40001, because its sum has changed |
| 90 overlapping ranges of up to 1.8 million old rows | Commits after 45 s. The longest gap between other commits was 0.27 s at its origin, and 0.11 s elsewhere |
| The DELETE that scans 11,000 rows | Commits at the first attempt |
| A nullable foreign key and its index, on 50,000 rows at 250 inserts/s | 5 of 5 commit, in 1.5 to 2.6 s. No insert failed, and the index has all 53,732 rows |

## Left open

Statements beyond the limits of replay and new constraints still aborted. [Predicate reads](predicate-reads.md) came next.
