# A start-up DateStyle without an order hid a role's new date order

Status: fixed

Found by the review of [the fix for PgBouncer](pgbouncer-chooses-date-order.md).

Symptom: a client with `DateStyle=ISO` logged in at a site without a lease, which lacked an acknowledged `ALTER ROLE ... SET DateStyle = 'ISO, DMY'`. The session kept MDY after the site had caught up.
pgjdbc and the packaged PgBouncer send that value. A login at a current site was not affected.

Cause: `RoleDefaults` skipped each setting that the client had named, although a style without an order keeps the role's order.

Fix: such a value, in the start-up packet or in a SET, does not count as the client's choice.

Failed attempts: none.

**Cost:** none.

Test: `RoleDefaultsTest.lateDateOrderAppliesUnlessTheClientHasChosenOne`.
