# Any new function or schema aborts a build that calls a user's function

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: `CREATE INDEX ON bookings (add_tax(price))` in a block gets 40001 after another session's `CREATE SCHEMA unrelated`.

Cause: a build that called any routine depended on all routines, enums and schemas.

Fix: it depends only on what it can reach through standard bodies, whose names are bound. A quoted body resolves its names when it runs, at another moment at each site, so it keeps that dependency. The manual states it.

Cost: none is known, and none was measured.

Test: `BuildDependenciesTest.buildDependsOnTheRoutinesThatItCanReach`.
