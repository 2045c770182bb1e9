# Omitting a generated key column stopped every subscriber

Status: fixed

Found by: the independent test of the fixes to operations. No release had the bug.

Symptom: one with a plain column got 23502 at the first INSERT, and one with a generated column stopped at the first UPDATE.

Cause: an attempt to fix [the subscriber with the same definition](generated-key-stops-subscriber.md) omitted the column.

Fix: the stream sends it again.

Cost: a subscriber that declares the column as generated [stops](generated-key-stops-subscriber.md), as it does behind PostgreSQL.

Test: `ChangeSenderTest.sendsAGeneratedColumnOfThePrimaryKey`.
