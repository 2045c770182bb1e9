# An application's setting became undefined when its first value was undone

Status: fixed

Found by the independent test of clients at 93666bfc. 13a8d40 has it too.

Symptom: after `BEGIN; SET LOCAL app.user_id = '7'; COMMIT`, `current_setting('app.user_id')` raised 42704, and gave NULL with `missing_ok`.
PostgreSQL gives `''`. A rollback and RESET ALL had the same effect.

Cause: the name existed only in the transactional values.

Fix: the session keeps the names apart from the values. An execution that the origin discards and repeats defines none.

Failed attempts: none.

Cost: up to 128 KiB for a session, or about 1,000 names. Further names behave as before, since an error would break sessions that
use a new local name in each transaction.

Test: `TransactionSettingsTest.customSettingStaysDefinedAfterItsValueIsUndone`. `ProtocolTest` had expected the NULL.
