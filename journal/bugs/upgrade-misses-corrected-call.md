# The upgrade kept an index whose quoted body calls a corrected function

Status: fixed

Found by the review of the records of 0.4.0.

Symptom: an index of an earlier release on a body with `to_char(day, 'Y,' || 'YYY')`, `make_timestamptz(..., zone)` or `substring(code FROM pattern)` was not rebuilt.
Its old keys made queries miss rows, and a unique index accept duplicates.

Cause: the [migration](other-corrections-outdate-function-index.md) searches the text with regular expressions, which know only the usual forms of the arguments.

Fix: `QuotedCall` splits the tokens into calls, and an argument counts as affected unless it is a literal that is not. The finalization of cluster version 6 rebuilds the indexes that only this search finds.

Failed attempts: none. The search of version 5 cannot change, since its log must keep its outcomes.

Cost: such an index is rebuilt even if 0.4.0 has created it. A cast of a column's text with the zone MSK is still not found.

Test: `CorrectedIndexTest.indexIsEmptiedOnlyIfItsQuotedBodyMayHaveChanged`.
