# Deferrable keys

## Problem

Swapping two seats needs a moment with a duplicate. A unique index has one key for each value, so it cannot hold one.

## Storage

| Option | Verdict |
| --- | --- |
| Keep the unique layout, and hold the second entry back until the check | A query through the index would miss a row meanwhile |
| The unique layout, with overflow entries for duplicates | Point reads for the usual insert, but each deletion must promote an overflow entry, and replay would keep stale promotions |
| The non-unique layout, and a range read for each new value | Chosen. The planner treats the index as non-unique, so no plan relies on a deferred constraint |

The writer reads the value's range only up to its first entry. Reading all of it would make `SET position = 0` on n rows
quadratic. A committed state has one entry at most, so any concurrent insert changes that part of the range.

## Replay

The check of deferred foreign keys at the commit is a step that cannot be replayed. If the key's check had recorded its reads
there, every replayed swap would have aborted, since replay rewrites the entries that it read.

| Option | Verdict |
| --- | --- |
| Execute again every step that deferred a check | Unsound as soon as one such step has no invocation, such as a COPY |
| Send the pending checks in the commit | A new field in the log, for what the writes already say |
| Leave the check out of the read set, and after a replay check the entries that the kept steps wrote | Chosen |

Statements after `SET CONSTRAINTS` used not to be replayed. Each now carries the deferred constraints at its start and its end
as captured values. `IMMEDIATE` bars replay for the whole transaction: a replayed step could defer a violation which that
command would have reported, and which a later statement removes.
