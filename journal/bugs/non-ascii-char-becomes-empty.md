# A "char" that is not ASCII becomes empty

Status: open

Found by a comparison with PostgreSQL at da82c549.

Symptom: `'é'::"char"`, also as a default, is the byte 0, where PostgreSQL keeps the first byte, `\303`. The input `\303` is kept, but sorts before `]`. `char(n)` is not affected.

Cause: `TextFormat.truncateFixedLength` cuts at a character boundary, and a high byte is held and compared as its escape.

PostgreSQL's result was not built. The cast from text is immutable, so partition keys and generated values may hold its result, and keys are stored in that order. A finalization cannot correct those, as
[the attempt for to_char](to-char-of-float-has-other-digits.md) has shown. Correcting only literals would keep `name::"char" = 'é'` from finding the rows that it finds today.

Failed attempt: a48bddd4 raised 22001 for such input from cluster version 6, except in stored definitions and IMMUTABLE routines. The independent test of the fixes showed that a CHECK which calls any other routine
then refused updates of existing rows, and their dump did not restore. `ADD CHECK` and a new generated column failed too. Each path that evaluates a definition would need the exemption, so the change was undone.

Workaround: use `char(1)` or `text`.

Test: both tests of `SingleByteCharTest` are expected to fail. `NonAsciiCharUpgradeTest` guards the rows of 0.4.0.
