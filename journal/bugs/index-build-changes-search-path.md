# An index function changed the administrator's search path

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: a table owner's IMMUTABLE function called `set_config` during an administrator's CREATE INDEX. The administrator's next
query then ran the owner's code.

Cause: `DdlServices.runAsTableOwner` switched the role, but restored no settings.

Fix: it restores all settings afterwards, for index builds and for rewrites.

Cost: none.

Test: `RoleIsolationTest.indexBuildRestoresTheSettings`.
