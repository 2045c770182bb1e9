# After an import, the sequence of a `numeric` column started at 1 again

Status: fixed

Found by the independent test of the operator's tools at e16199f4.

Symptom: two invoices got one number.

Cause: only values of an integer type advanced a sequence.

Fix: whole numbers of any type do, also as text, and also for a sequence that belongs to a column without a default. The import names each sequence that a
default uses as an operand, such as in `'T-' || nextval(...)`, because the values do not tell its position.

Cost: none.

Test: `BulkImportTest.sequenceContinuesAfterTheValuesOfAnyType` and `namesASequenceThatItCannotAdvance`.
