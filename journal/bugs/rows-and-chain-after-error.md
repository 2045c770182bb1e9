# AND CHAIN lost the access mode after an error

Status: fixed

Found by the comparison with PostgreSQL at 13a8d40.

Symptom: the next transaction had the default mode.

Cause: the error undid all settings of the chained transaction, including the mode that it had inherited.

Fix: the block keeps that mode apart from its settings.

Cost: none.

Test: `TransactionSettingsTest.chainKeepsTheAccessModeAfterAnError`.
