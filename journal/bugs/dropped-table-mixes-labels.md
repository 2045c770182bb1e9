# A dropped table sends an enum label under its former name

Status: open

Found by the independent test of the fixes at 74c840a6. It is a regression of sending the changes of a dropped table.

Symptom: one transaction stores a label in a table, drops that table, renames the label, and stores it in another table. Subscribers with either name stop.

Cause: `findLabelConflict` ignores dropped tables.

Failed attempts: none; no fix has been tried.

Test: `ChangeSenderTest.refusesAnAmbiguousNameOfANewConvertedOrDroppedObject` is expected to fail.
