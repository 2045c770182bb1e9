# Triggers

## Problem

Audit trails and type changes need code that runs with every write. A trigger on a hot row must not bring back the aborts
that replay removed, and an open transaction must not commit around a new trigger.

## Options

| Option | Verdict |
| --- | --- |
| Fire at every site when the writes are applied | Nine times the work, on the apply thread, and `BEFORE` could not change `RETURNING` |
| Fire at the origin, and never replay | An audited hot row would commit once for each commit latency |
| Fire inside the executor, so that replay repeats them | Chosen. The protocol and the log do not change |

A trigger is stored in its table, and the planner selects a statement's triggers once. A statement without any tests one
null reference for each row. Only `BEFORE` triggers make a statement read through a `StatementSnapshot`.

`AFTER` triggers share one queue with foreign keys, because PostgreSQL's order of calls in a cascade follows from such a
queue: a referential action appends its events to those of the outer statement, `BEFORE STATEMENT` fires once for each
table, and a later action supersedes an `AFTER STATEMENT` that has not fired yet.

## Traps

- A step that cannot be replayed depends only on the tables whose keys it touched. An `INSERT ... SELECT` of no rows touches
  none, and would have bypassed a new statement trigger. So a change of triggers also writes the key of the shared objects.
- Referential actions ran with an empty search path, in which a trigger function found no table.
- PostgreSQL lets a `BEFORE DELETE` trigger cancel a cascade and leave an orphan. Ordo checks the key afterwards.
- A function on several tables is compiled for each. With dynamic records, one statement's plan would have alternated
  between the row types, and replay would have been charged for planning at each change.
- Arrays have no lower bound, and adding one for `TG_ARGV` would have touched every array function and the stored format. The
  binder shifts its subscripts instead.

## Under load

One run of 30 s on a shared, busy machine: three sites with the rail delays, and 16 clients at each that increment one audited row.
The column changed its type through a `BEFORE` trigger meanwhile, and the sequencer was killed. No statement got 40001. The row ended at 10,040
(10,024 acknowledged, 16 in flight at the killed site), and the audit table had each of those values once. Another 48 clients
swapped 30 seats 9,477 times through a deferrable key, also without a 40001.
