# A check that calls an earlier RETURN body left its restored table empty

Status: fixed

Found by the independent test of the fixes at ce775fc4. Release 0.2.0 has the bug.

Symptom: under the restore's empty search path, the body did not find the function that it calls.

Cause: [earlier releases stored such a body like a string](earlier-body-is-captured.md), without schemas.

Fix: a dump qualifies the names in a body of that form, unless another schema has an object of the same name. Such a body, and a
BEGIN ATOMIC body with FROM, must still be defined again before the dump.

Cost: an earlier quoted body of that form is qualified too, so after a restore it no longer follows its caller's search path.

Test: `EarlierDefinitionsTest.dumpGivesAnAmbiguousBodyItsSearchPath`.
