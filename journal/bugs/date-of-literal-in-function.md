# date() of a literal with an offset depends on the time zone in a function

Status: fixed

Found by the independent test of the fixes at bfa76281, as the reverse of [an outdated index](corrected-function-outdates-its-index.md).

Symptom: In a quoted or PL/pgSQL function body, and in a standard one from before 0.3.0, `date('2020-01-02 23:00-11')` gives 3 January in UTC.
PostgreSQL gives 2 January. Write `'...'::date`.

Cause: The literal is read as a `timestamptz`, as in release 0.2.0.

Fix: The finalization of 0.4.0 corrects quoted bodies and rebuilds the indexes on functions. See [the decision](../decisions/stored-bound-trees.md).

Failed attempts: The correction in all bodies changed the results that existing indexes have as their keys, and was undone.

Cost: none.

Test: `NullIfTest`, `EarlierDefinitionsTest`.
