# A replay's outcome depended on the plan cache

Status: fixed

Found by the independent attack on the SQL fixes at d4e686d.

Symptom: an acknowledged commit was lost after a restart. No release had the bug.

Cause: [an earlier fix](search-path-does-not-skip-unusable-schema.md) skipped schemas in a session's path but not in a
routine's equal one, and both shared cached plans.

Fix: both skip them, so a plan again depends only on its cache key.

Cost: none.

Test: `PreparedPrivilegesTest.pathOfARoutineSkipsTheSameSchemas`.
