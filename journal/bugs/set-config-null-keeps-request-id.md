# `set_config` with NULL kept the setting

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: a pooled connection kept the previous request's id or tenant.

Cause: site functions are not called with null arguments.

Fix: `set_config` is, and resets the setting as in PostgreSQL. This also fixes `set_config_null_resets`.

Cost: none.

Test: `TransactionSettingsTest.setConfigWithNullResetsTheSetting`.
