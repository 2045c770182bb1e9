# The owner of a partitioned table ran its code as the owner of a partition

Status: fixed

Found by the independent test of access control at e16199f4.

Symptom: an ordinary role became a superuser through a key or index function, if an administrator owned one partition. It could also add
checks and triggers to that partition.

Cause: work on a partition ran as the partition's owner, although the parent's owner had chosen the code. Referential actions had the same
fault in both directions, and also ran the BEFORE trigger of any holder of TRIGGER as the table's owner, under the caller's `search_path`.

Fix: `CodeAuthors` selects a role whose privileges every author of the table's code has, for index builds, rewrites, checks of bounds, dumps and
referential actions. A trigger stores its author. For a caller that lacks this role, an action runs the routines of owners that lack it too as the caller, and all code
if `Namesakes` finds that the search path selects a substitute. DDL gets 42501 instead. As in PostgreSQL, a change of the parent's columns,
constraints or row triggers needs the same privilege on each partition. Builds at the sites are unchanged, because they can reach no table or
administrative function.

Failed attempts: inferring a trigger's author from its function's owner, and omitting only the schemas that the caller owns. The independent test
of the fix defeated them with OWNER TO, REVOKE, CREATE on a shared schema, and SET ROLE. Omitting each schema with a doubtful namesake then made
a trigger write to another table, and missed the overloads of built-in functions.

Cost: a catalog property. If unrelated owners both have user-defined functions in one hierarchy, such DDL gets 42501, and a referential action runs as its caller.
Until cluster version 6, a transaction whose action is affected is not replayed, and an action that only a replay reaches runs as before.

Test: `CodeAuthorsTest`.
