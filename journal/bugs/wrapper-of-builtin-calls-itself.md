# A wrapper with the name of a built-in function called itself

Status: fixed

Found by the independent test of operations. It was a regression of [the preference for a routine of the caller's schema](restored-index-uses-builtin-function.md), and no release has it.

Symptom: from cluster version 6, `util.unaccent` with the body `SELECT unaccent($1)` got 54001 although the search path lacked `util`. A table with an index on it took no write.

Cause: the routines of the caller's schema that replace the built-in function included the wrapper.

Fix: they replace it only if one of them does not call that name. The same holds for the namesakes that give 42725 under an empty path.

Failed attempts: none.

**Cost:** a lone recursive routine with such a name counts as a wrapper, so outside the search path its calls mean the built-in function, as in 0.4.0.

Test: `HiddenRoutineTest.wrapperWithTheNameOfTheBuiltinFunctionDoesNotCallItself`. `overloadKeepsCallingTheUsersRoutineUnderAnEmptySearchPath` guards the earlier fix.
