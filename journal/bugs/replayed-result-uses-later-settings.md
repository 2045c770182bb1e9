# A replayed result was formatted with later settings

Status: fixed

Found by the independent test of the core at 98b4f529.

Symptom: one Query set `TimeZone`, ran `UPDATE ... RETURNING`, and reset it. After a conflict, the row had the reset zone. `IntervalStyle`
and `extra_float_digits` behaved alike.

Cause: a held result that replay replaced was encoded with the session's settings at COMMIT.

Fix: each held result keeps the settings of its statement.

Failed attempts: none.

Cost: none.

Test: `HeldResultTest.replayedResultIsFormattedWithTheSettingsOfItsStatement`.
