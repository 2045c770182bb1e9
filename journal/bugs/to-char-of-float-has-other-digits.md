# to_char of a float has other digits than in PostgreSQL

Status: open

Found by PostgreSQL's regression suite at 784a217.

Symptom: `to_char(0.1::real, '0.999999999')` gives 0.100000001 instead of 0.10000, and -0.01 loses its sign with the template `0.9`.

Cause: the exact binary value is formatted like a `numeric`.

Failed attempts: the first correction [outdated indexes](upgrade-outdates-to-char-index.md). The second took effect at cluster version 6, whose finalization rebuilt them.
The independent test of the fixes at 60fc5a97 then lost rows through a partition key with an immutable wrapper, and through a quoted body whose float came from another routine.
A finalization cannot move rows between partitions, or correct generated values and checks, so that attempt is undone too.

Rejected without a prototype: correcting only the calls outside routines and definitions. `WHERE get_label(delay) = to_char($1, ...)` would then miss rows that it finds today.

Workaround: for PostgreSQL's number of digits, shorten the template to 15 digits, or 6 for `real`.

Test: `EarlierDefinitionsTest.toCharOfAFloatHasTheDigitsOfPostgres` is expected to fail. `CorrectedIndexTest` has the partition key.
