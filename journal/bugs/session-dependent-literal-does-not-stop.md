# A new column with a literal that depends on the session did not stop the stream

Status: fixed

Found by reading [the search for clock literals](default-changed-by-adding-statement-does-not-stop.md) at da82c549.

Symptom: after `ADD due date GENERATED ALWAYS AS (date 'today' + id) STORED`, or `ADD opening timestamptz DEFAULT '2027-01-01 08:00'`, the stream continued. A subscriber
that ran the statement on another day, or with another TimeZone, DateStyle or IntervalStyle, silently had other values.

Cause: such a literal is stored as its value, and the stream only searched the statement's defaults for words such as `today`.

Fix: `ADD COLUMN` binds the expression once more without a session, and reports an event if a literal then has no value. That replaces the search.

Failed attempts: an event after the column's catalog write came too late, since the stream compares the catalogs at each event.

Cost: a `timestamptz` default without a zone stops the stream even if the subscriber has the same TimeZone. Write its offset.

Test: `PublicationChangeTest.streamStops` and `streamContinues`.
