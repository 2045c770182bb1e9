# search_path did not skip a schema without USAGE

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: a name that exists there too got 42501. PostgreSQL takes the next schema.

Cause: the path was expanded without regard to privileges.

Fix: the session's path omits such schemas. A routine's own path does not, since a name of a stored body could then denote another
object.

Cost: such a session's statements are not replayed below cluster version 4.

Test: `PreparedPrivilegesTest.searchPathSkipsASchemaWithoutUsage`.
