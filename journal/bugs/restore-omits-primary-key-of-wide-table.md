# A restored table of wide rows lacked its primary key

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: ADD PRIMARY KEY got 53200 on a table of under 100,000 rows and over half of the heap.

Cause: such a table is rewritten in one transaction, and only 54000 made the statement run online instead.

Fix: 53200 does too.

Cost: that primary key is a unique index, so the rows are not stored in its order. The failed rewrite's time is lost.

Test: `RestoreOrderTest.primaryKeyIsAddedOnlineIfARewriteLacksMemory`.
