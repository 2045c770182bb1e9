# The start-up planner

## Problem

The decision to trust a disk was spread over `Site`, `LogRecovery`, `LastRunFile`, `VolatileWatermark` and `StoreDirectories`, each of which read, decided and wrote in one method.
No test crashed between their steps.

## Options

| Option | Verdict |
| --- | --- |
| One atomically replaced manifest in place of the marker files | Not built. Release 0.3.0 must open the directory until the finalization, and changes only the markers, so a manifest would be a second record that can be outdated. It would not make the directory moves atomic either |
| One function for the whole start | The evidence about the log exists only once the pending moves are finished |
| **Two pure functions in `StartupPlanner`, over the unchanged files** | Chosen. `StartupPlannerTest` enumerates all 256 combinations of names, and checks that the plan after each step is the rest of the first plan |

The crash test wraps the `java.nio` file system, so production code has no hook. It counts each creation, write, sync, link, rename and deletion. A power loss also empties the files
that were never synced. It assumes that a file system keeps directory changes in order, and treats each call of RocksDB as atomic.

## What it found

| Fault | Effect | Fix |
| --- | --- | --- |
| A crash or power loss while the quarantine marker is written | The marker was empty, so the quarantine of an unreadable store never ended by itself | It is synced and renamed |
| A crash while a store becomes a backup | A backup without a store stayed, and raised a critical alert | The next attempt deletes it |
| A start without a write, and then a restore in place | The start had reset the log watermark, so the restore went unnoticed | The new mark keeps the durable position, and is written before the old one is deleted |
| The markers for deletion and for quarantine both exist | The quarantined store was deleted | Quarantine takes precedence |
| Release 0.1.0 stops just after it has marked its store as wrong | Later releases ignored `discard-store` | It becomes the quarantine marker |

## For later work

A site that applies entries beyond its own durable log touches two places: the rule for `ENDS_BEFORE_STORE` in the planner, and the bound
in `AppliedEntryFile`, which falls back to the end of the log.
