# A qualified name made a cascade run as its caller

Status: fixed

Found by the independent test of roles. No release has it.

Symptom: a cascade failed with 42501, because a routine that it might reach wrote `public.history`, and the caller's `search_path` selected its own `history`.

Cause: `Namesakes` counted every word of a body, although no path changes the meaning of a qualified name.

Fix: it ignores an occurrence that directly follows the name of an existing schema and a dot. Each other occurrence counts, and so does every word of a body with `EXECUTE`, which can take a string apart. [A later fix](quoted-qualified-name-demotes-cascade.md) reads tokens instead.

Cost: none.

Test: `CodeAuthorsTest.qualifiedNameHasNoSubstitute` and `qualifiedNameDoesNotHideAnUnqualifiedUse`.
