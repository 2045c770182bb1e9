# A new column that depends on a subscriber's settings did not stop the stream

Status: fixed, except inside the bodies of routines as stated below

Found by the review of [the stop at session-dependent literals](generated-column-change-does-not-stop.md).

Symptom: the stream continued after `ADD COLUMN day text DEFAULT date '2027-01-02'`. A PostgreSQL subscriber with another `DateStyle` then fills its rows with another text. So it does for a `bytea`
under `bytea_output`, a float under `extra_float_digits`, and the zone IST under `timezone_abbreviations`. A type change of such a column to text already stopped the stream.

Cause: Ordo lacks those settings or ignores them there, so these expressions are immutable.

Fix: `SubscriberSettings` finds a conversion of a date, timestamp, `bytea` or float to text, and the abbreviations that PostgreSQL's sets India and Australia redefine. The stream stops at such a default or generation.
It also examines the standard bodies and parameter defaults of the routines that they reach, and stops at a zone that is no constant. A quoted body counts if it takes such a type and returns text.

Still open: a quoted body that converts a value of its own or names such a zone, since it has no bound tree, and a `timestamptz` literal with such a zone in a standard body. Stopping at every quoted body would stop at most generated columns with a routine.

Failed attempts: the first fix examined no routine, as the independent test of the fixes found.

**Cost:** it also stops for a subscriber with the default settings.

Test: `PublicationChangeTest.streamStops` and `streamContinues`. `streamStopsAtAConversionInsideAQuotedBody` is expected to fail.
