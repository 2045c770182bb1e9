# An index on a function keeps the keys that an earlier release computed wrongly

Status: open

Found by a search for more cases of [an outdated index](bug-corrected-function-outdates-its-index.md).

Symptom: An index of an earlier release calls a function whose result 0.3.0 corrects, such as a wrapper of `to_char(day, 'Y,YYY')`, or one that
runs `nullif` of two types through EXECUTE. Queries miss its old rows, and a unique index accepts their duplicates. Stored generated values stay
as they were. Create such an index again once the upgrade is finalized.

Cause: A routine does not record the release that created it, so its body has the current meaning.

Fix: none. `IndexVerifier` could check every earlier index that calls a routine. It assumes that no write outdates a verified index, which does not
hold while sites run two releases, and it would keep all such indexes from replay until they are confirmed.

Failed attempts: none; that extension was not implemented.

Cost: none.

Test: `EarlierDefinitionsTest.indexFindsARowWhoseFunctionResultWasCorrected`, expected to fail.
