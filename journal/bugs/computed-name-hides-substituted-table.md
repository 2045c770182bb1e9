# A computed name hides a substituted table from the guard of referential actions

Status: open for a parameter's default and for escape sequences; fixed for a qualified name that another routine splits

Found by the independent test of the last fixes at 9b2b03a5. Release 0.4.0 has no such guard.

Symptom: a cascade's trigger reads the caller's own `rates` with the owner's privileges.

Cause: the guard searches the words of the raw bodies. It ignored `'public.rates'` in a body without `EXECUTE`, although another routine could split it. It sees no default, and reads `\nrates` as `nrates`.

Fix: no name is ignored if any reachable routine has `EXECUTE`. No fix of the other two forms was tried.

Cost: more actions run as their caller under a path that selects another role's namesake.

Test: `CodeAuthorsTest.qualifiedNameMayBeSplitByAnotherRoutine`. `escapeSequenceDoesNotHideAName` is expected to fail.
