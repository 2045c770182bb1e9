# A computed name hides a substituted table from the guard of referential actions

Status: fixed

Found by the independent test of the last fixes at 9b2b03a5. Release 0.4.0 has no such guard.

Symptom: a cascade's trigger reads the caller's own `rates` with the owner's privileges.

Cause: the guard searches the words of the raw bodies. It ignored `'public.rates'` in a body without `EXECUTE`, although another routine could split it. It sees no default, and reads `\nrates` as `nrates`.

Fix: no scan can see every computed name, so the scan only selects the role, and `SearchPathGuard` checks each resolution. While an action or DDL runs for a caller without its role's privileges,
an unqualified name gets 42501 if it resolves to a substitute in a schema of the caller's path. That covers queries, DDL, types and `regclass`, and a path that the caller's function sets during the action.
The guard is part of the key of each cached plan. The scan now decodes strings, so an escape sequence makes the action run as its caller.

Failed attempts: counting qualified names if any reachable routine has `EXECUTE` closed only one form.

Rejected: letting `EXECUTE` match all names would take the owner's privileges from each dynamic trigger under a path with any namesake, and miss `nextval` of a computed text.

Cost: such an action gets 42501, also if the caller alone could have run it. Its plans are cached apart from those of the owner's own statements. Until cluster version 6, a replay has no guard.

Test: `CodeAuthorsTest.computedNameDoesNotResolveToASubstitute`, `computedNameThatTheCallerHasNotSelectedResolves` and `escapeSequenceDoesNotHideAName`, and `ActionSearchPathTest`.
