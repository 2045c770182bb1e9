# A quoted or three-part qualified name makes a cascade run as its caller

Status: fixed

Found by the independent test of the last fixes at 9b2b03a5. Release 0.4.0 runs these cascades correctly.

Symptom: under a path with the caller's own `rates`, a trigger with `"public"."rates"`, `ordo.public.rates` or `rates.amount FROM public.rates` gets 42501.

Cause: `ReachableRoutines.listSearchedNames` omits only unquoted names of two parts.

Fix: it reads the lexer's tokens, and omits each name after a dot, and each before one except in `%TYPE`. [The check at the resolution](computed-name-hides-substituted-table.md) refuses what it misses.

Cost: none. A column, alias or variable with that name, or a word of a string, still counts.

Test: `CodeAuthorsTest.quotedQualifiedNameHasNoSubstitute`.
