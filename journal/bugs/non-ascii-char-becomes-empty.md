# A "char" that is not ASCII becomes empty

Status: open in stored definitions and IMMUTABLE routines, and fixed elsewhere from cluster version 6

Found by a comparison with PostgreSQL at da82c549.

Symptom: `'é'::"char"`, also as a default, was the byte 0, where PostgreSQL keeps the first byte, `\303`. The input `\303` is kept, but sorts before `]`. `char(n)` is not affected.

Cause: `TextFormat.truncateFixedLength` cuts at a character boundary, and a high byte is held and compared as its escape.

Fix: such input gets 22001, as a literal, a parameter, a field of COPY or of JSON, and in a cast or a type change. PostgreSQL's byte would keep `flag = 'é'` from finding the rows that were stored with that literal.

Still open: a cast inside a stored definition, such as a key, a generation or a view, or inside an IMMUTABLE routine, gives the byte 0. Partition keys and generated values may hold that result, and a finalization cannot
correct those, as [the attempt for to_char](to-char-of-float-has-other-digits.md) has shown. An error there would make such rows impossible to delete or restore. Keys are also stored in the order of the escapes.

**Cost:** a query that casts such a value fails, even if the byte 0 gave it the right answer, as in `name::"char" = 'a'`. A change of the operand of a cast to `"char"` needs a full replay instead of a partial one.

Workaround: use `char(1)`, `text` or `left(name, 1)`.

Test: `SingleByteCharTest.nonAsciiInputIsRefused`, `SessionValuesTest.nonAsciiCharIsRefusedAsAParameterAndInCopy` and `NonAsciiCharUpgradeTest`. `generatedValueKeepsTheFirstByte` and `highByteSortsAfterAscii` are expected to fail.
