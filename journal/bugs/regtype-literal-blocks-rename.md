# A regtype literal in a view prevented renaming its type

Status: fixed

Found by the independent test of the fixes at 621a4fa.

Symptom: 0A000 under `regtype 'e'` or `'e'::pg_catalog.regtype`, and likewise for a function under `regproc` and `regprocedure`.

Cause: only some spellings of the cast were recognized, by their tokens.

Fix: the binder records these literals, as it does those of `regclass`.

Cost: none known.

Test: `StoredNamesTest.literalFollowsItsRenamedObject`.
