# A statement that added a column and changed its default did not stop the stream

Status: fixed

Found by the independent test of clients at 71122c50.

Symptom: after an insertion, `ADD status text DEFAULT 'old', ALTER status SET DEFAULT 'current'` left that row with `current` at a subscriber. `SET EXPRESSION` on a column of the
same statement, and a default of `'today' - date '2020-01-01'`, caused no stop either.

Cause: the stream compares the catalogs before and after a statement, which show only the final default. A clock literal counted only in a time column or under a cast.

Fix: such a subcommand reports an event. A clock literal also counts in the default of a number, an interval or a boolean.

Failed attempts: none.

Cost: none, since [the binder finds such literals](session-dependent-literal-does-not-stop.md).

Test: `PublicationChangeTest.streamStops` and `defaultThatItsOwnStatementChangesStopsAfterInsertions`.
