# A view of 0.1.0 that groups by a primary key was not restored

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: the dump created it before the key.

Cause: 0.1.0 did not store that dependency.

Fix: `GroupingKeys` derives it from the view's GROUP BY.

Cost: a dump also defines a view after the key if it groups by the key's columns without needing it.

Test: `RestoreOrderTest.viewIsDefinedAfterThePrimaryKeyThatItGroupsBy`.
