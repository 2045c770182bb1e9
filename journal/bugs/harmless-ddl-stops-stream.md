# Harmless DDL stopped the stream

Status: fixed

Found by the independent test of the fixes at ffaa18a2.

Symptom: a new column beside the string `'today'` in a check, a new label of a generated column's enum, and a change of an uncalled function each
caused a stop. It was a regression of e67a6228, and no release has it.

Cause: the tests for [generated columns and defaults](generated-column-change-does-not-stop.md) looked at each string of the statement, at a type's
labels, and at substrings of a body.

Fix: only the default of a date or time column counts, types are compared without their labels, and calls are found by tokens. The called routines are
now compared as a whole, so a new default of a parameter, or a routine that is dropped and created again, stops the stream too. A routine counts only if a call's
schema, the caller's own search path and the number of arguments admit it. One in another schema still counts for a caller without its own search path, since a session can select it.

Failed attempts: none.

Cost: none.

Test: `PublicationChangeTest.streamContinues` and `streamStops`.
