# search_path did not skip a schema without USAGE

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: a name that exists there too got 42501. PostgreSQL takes the next schema.

Cause: the path was expanded without regard to privileges.

Fix: the path of a session, or [of a routine](search-path-plan-cache-diverges-replay.md), omits such schemas. A view's
stored path does not.

Cost: such a session's statements are not replayed below cluster version 4.

Test: `PreparedPrivilegesTest.searchPathSkipsASchemaWithoutUsage`.
