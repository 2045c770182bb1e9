# An import stored a row above the size limit

Status: fixed

Found by the independent test of the operator's tools at e16199f4.

Symptom: a row of 6 MB was imported, and could be neither updated nor restored from a dump.

Cause: only a client's transaction checked the limit.

Fix: the import checks each row, and names its line.

Cost: such an import fails with 54000, as COPY does.

Test: `BulkImportTest.refusesARowAboveTheLimit`.
