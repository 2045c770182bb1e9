# A quoted or three-part qualified name makes a cascade run as its caller

Status: open

Found by the independent test of the last fixes at 9b2b03a5. Release 0.4.0 runs these cascades correctly.

Symptom: under a path with the caller's own `rates`, a trigger with `"public"."rates"`, `ordo.public.rates` or `rates.amount FROM public.rates` gets 42501.

Cause: `ReachableRoutines.listSearchedNames` omits only unquoted names of two parts.

Fix: none was tried.

Test: `CodeAuthorsTest.quotedQualifiedNameHasNoSubstitute`, which is expected to fail.
