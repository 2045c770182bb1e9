# Equal unique values with different texts stopped a subscriber

Status: fixed

Found by: a review of the temporary values of swaps at 71e3321. No release orders these updates.

Symptom: a rewrite gave one row `'48 hours'` and took `'2 days'` from another. The stream had the first update first, so a subscriber got 23505.
The same held for `2` and `2.0` in `jsonb`, for `0` and `-0`, and for trailing spaces in `bpchar`.

Cause: `SubscriberConstraints` compared unique values by their text, and normalized only `numeric`.

Fix: it normalizes the other types whose equal values can differ, also within arrays.

Failed attempts: none.

Cost: none known. Only the origin's order of the writes changes.

Test: `MigrationScenarioTest`, with the case `shiftIsOrderedByEqualValuesWithOtherTexts` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
