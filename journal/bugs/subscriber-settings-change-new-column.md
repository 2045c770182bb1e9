# A new column that depends on a subscriber's settings did not stop the stream

Status: fixed

Found by the review of [the stop at session-dependent literals](generated-column-change-does-not-stop.md).

Symptom: the stream continued after `ADD COLUMN day text DEFAULT date '2027-01-02'`. A PostgreSQL subscriber with another `DateStyle` then fills its rows with another text. So it does for a `bytea`
under `bytea_output`, a float under `extra_float_digits`, and the zone IST under `timezone_abbreviations`. A type change of such a column to text already stopped the stream.

Cause: Ordo lacks those settings or ignores them there, so these expressions are immutable.

Fix: `SubscriberSettings` finds a conversion of a date, timestamp, `bytea` or float to text, and the abbreviations that PostgreSQL's sets India and Australia redefine. The stream stops at such a default or generation.
The body of an IMMUTABLE routine is not examined.

Failed attempts: none.

**Cost:** it also stops for a subscriber with the default settings.

Test: `PublicationChangeTest.streamStops` and `streamContinues`.
