# A new enum label failed a staged COPY

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: the load got 55006.

Cause: each part compared the columns' types with their labels.

Fix: it compares their oids and modifiers.

Cost: none.

Test: `LargeCopyTest.stagedLoadSurvivesANewEnumLabel`.
