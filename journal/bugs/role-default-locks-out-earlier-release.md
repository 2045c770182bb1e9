# A role's default locked it out of the sites of 0.3.0

Status: fixed

Found by the independent test of upgrades at e16199f4.

Symptom: after `ALTER ROLE shop SET ordo.row_locks = off` at an upgraded site, each login of that role at a site of 0.3.0 got 42704, also after a rollback.

Cause: the default was checked only against this release's settings.

Fix: below cluster version 5, the five settings that 0.3.0 lacks get 0A000 as a role's default.

Failed attempts: none.

Cost: such a default can be set only after the finalization. A session can set it before.

Test: `RoleDefaultsTest.defaultThatTheEarlierReleaseLacksWaitsForTheFinalization`.
