# `'now'` in a parameter or a COPY field was the wall clock

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: it differed from `now()`, and between the rows of one COPY.

Cause: the session decoded these values with its own reading of the clock.

Fix: it uses the transaction's timestamp.

Cost: none.

Test: `TransactionSettingsTest.inputOfNowIsTheTimeOfTheTransaction`.
