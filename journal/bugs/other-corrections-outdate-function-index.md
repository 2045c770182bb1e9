# An index on a function keeps the keys that an earlier release computed wrongly

Status: fixed

Found by a search for more cases of [an outdated index](corrected-function-outdates-its-index.md).

Symptom: An index of an earlier release calls a function whose result 0.3.0 corrects, such as a wrapper of `to_char(day, 'Y,YYY')`, or one that
runs `nullif` of two types through EXECUTE. Queries miss its old rows, and a unique index accepts their duplicates. Stored generated values stay
as they were. Create such an index again once the upgrade is finalized.

Cause: A routine does not record the release that created it, so its body has the current meaning.

Fix: An index records the revision of its functions, and the finalization of an upgrade has it rebuilt. See [the decision](../decisions/stored-bound-trees.md).

Failed attempts: From cluster version 4 on, a prototype had `IndexVerifier` check every earlier index that calls a routine, as it does for the
time zone MSK. It cannot start earlier, because sites of 0.2.0 still write the old keys. On one site that was upgraded from 13a8d40:

| Case | With the prototype |
| --- | --- |
| A query on an outdated index | Correct after the finalization, and wrong before it |
| A duplicate in an outdated unique index | Still accepted. `OutdatedEntries` repairs an index only for a row that reads a former offset of MSK, and other corrections give no such sign |
| The first lookup in a correct index of 1,000,000 rows | 5.4 s in place of 12 ms, despite a `statement_timeout` of 200 ms. No replay uses that index until it is confirmed |

It was dropped, since it stalls every correct index on a function and leaves uniqueness broken.

Cost: none.

Test: `EarlierDefinitionsTest`, `IndexRebuildTest`.
