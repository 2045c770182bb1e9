# Two corrections changed the results of functions that an index had stored

Status: fixed

Found by the independent test of the fixes at bfa76281. No release has it.

Symptom: An index of release 0.2.0 called an IMMUTABLE function with `nullif(day, starts_at)::text` or `date('2020-01-02 23:00-11')` in its body.
After the upgrade, a query missed its rows, and a unique index accepted a duplicate.

Cause: The corrections of [NULLIF](nullif-widens-type.md) and [date()](date-of-literal-depends-on-time-zone.md) spared a table's own
expressions, but not the functions that those call.

Fix: Both are undone in all functions but those of triggers. Volatility is no criterion, because an IMMUTABLE function can call any other.

Failed attempts: none.

Cost: Functions keep [both](nullif-widens-type-in-definitions.md) [old results](date-of-literal-in-function.md).
[Other corrections](other-corrections-outdate-function-index.md) can still have that effect.

Test: `EarlierDefinitionsTest.standardBodyKeepsTheResultOfEarlierReleases`, `quotedBodyIsCorrectedOnlyByTheMigration` and
`indexWithAChangedFunctionIsExactBeforeAndAfterItsRebuild`.
