# The previous release's SQL engine runs until an upgrade is finalized

## Problem

Replay's results, errors and costs decide outcomes, so each change of the planner changed the protocol. At `ad6e011f`, 74 calls of
`usesOldBehavior` and 26 of `denyReplayBefore` kept earlier results alive, and 22 constants in as many files named the gates. The
branches meant "below version 4", so they protected no further change. The planned analyzer and stored trees could not have been gated by hand.

Two guarantees were needed. Old entries must keep their outcomes. And until the finalization, a new origin must store what 0.3.0 would.

## Old entries

| Option | Verdict |
| --- | --- |
| Turn replay off during an upgrade | 12% of the peak's updates fail meanwhile, and archives still need the old results |
| Log the outcomes | Neither 0.3.0 nor existing archives have that log |
| Load the whole old state machine | It would own the lock table, the dictionary and the change capture, which the new origin reads |
| **Load only the old evaluator** | Chosen. Commits cross as their wire encoding, and state through two read methods |

All 109 frozen logs of versions 2 to 4 keep their digests, after the planner was replaced. `limits_and_guards` bisects four queries
to the cost limit, so a change of one row's cost alters an outcome.

The old code takes any unknown exception for a bug of its executor, and aborts the transaction. A read error of the new store
would thus have become an outcome at one site. It now travels as the old `WouldBlockException`, and is restored outside.

## What a new origin commits

| Option | Verdict |
| --- | --- |
| Refuse DDL, and trust the new DML | Any corrected function changes rows and index keys |
| Execute twice and compare | It doubles the cost, needs every input captured, and can only refuse a difference |
| The old engine runs the statements that write | Built first. Queries of the same transaction had new plans, so matches of filtered scans had to be dropped. A cleanup of a large table and one escrow case then got 40001 |
| **The old engine runs each transaction that may write** | Chosen. The plan that captures matches and escrow values is the plan that replays them |

The new engine still prepares and describes each statement, so sessions know nothing of this. I expected to keep single queries on the
new engine, but a statement does not know yet whether its transaction will write.

To test the bridge, I founded all test clusters at version 4 and ran the suites of `engine` and `pgwire`. The failures that I examined were features
of version 5, or the limits that `docs/guides/upgrades.md` lists. Index catch-up and staged loads stay off, because both have the new code
derive and encode catalog objects.

The 19 comparison scripts of 0.3.0, run through psql at an old site and at an upgraded one, gave the same 9,190 lines, apart from the
order of random values.

CPU time of one site for each statement, in microseconds, with pgbench at 8,000 point reads/s or 2,000 updates/s of four rows. The
three runs alternate. The load average was 37 to 118 on 32 cores, so only large differences count.

| | Point read | Update of a hot row |
| --- | --- | --- |
| 0.3.0 | 105, 104, 128 | 335, 416, 473 |
| Before the finalization | 117, 154, 149 | 399, 378, 392 |
| The same process afterwards, and so warmer | 61, 87, 86 | 303, 371, 424 |

## Build

`previous-release/build` unpacks the old jars into the engine's classes, below one directory. A `URLClassLoader` reads that from a directory or
a jar alike, so tests, the checkout and the package need no path and no temporary file. The old libraries are bundled too, because
Joda's time zone rules are part of replay's results.

The old classes are loaded at start-up, by a few statements on a private keyspace. Without that, the first update after a restart took
0.26 and 0.66 s on crowded cores, around the 0.5 s past which a transaction is not replayed. With it, six such updates took 0.05 to 0.30 s, at a lower load.

## Kept

`RequestFilterBackfill` serves only data of 0.1.0. As a migration it would scan a day of request ids on the apply thread.
