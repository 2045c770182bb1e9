# A wrapper with the name of a built-in function called itself

Status: fixed

Found by the independent test of operations. It was a regression of [the preference for a routine of the caller's schema](restored-index-uses-builtin-function.md), and no release has it.

Symptom: from cluster version 6, `util.unaccent` with the body `SELECT unaccent($1)` got 54001 although the search path lacked `util`. A table with an index on it took no write.

Cause: the routines of the caller's schema that replace the built-in function included the wrapper.

Fix: only a body in `public` prefers its neighbours outside the search path, so it always has the meaning of the default path. In other schemas the path decides, as in 0.4.0 and PostgreSQL.
`BuiltinNamesakes` ignores each routine that would call itself, directly or through its schema's routines, judged by names and argument counts. No working session can have meant that routine.

Failed attempts: 5410d194 decided for all overloads together, by whether one lacked a call of the name. The independent test of the fixes found that a wrapper with an overload or a helper still recursed, and that
a routine which calls the two-argument built-in function lost its precedence, so a restored index had wrong keys.

**Cost:** a recursive routine with such a name counts as a wrapper, so outside the search path its name means the built-in function, as in 0.4.0. A wrapper that uses `EXECUTE` is not recognized.

Test: `HiddenRoutineTest.wrapperWithTheNameOfTheBuiltinFunctionDoesNotCallItself`, `wrapperWithAnOverloadOrAHelperDoesNotCallItself` and `routineThatCallsAnotherBuiltinOverloadKeepsItsPrecedence`.
