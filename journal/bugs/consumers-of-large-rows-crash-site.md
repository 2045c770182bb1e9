# Many consumers of one large row exhausted the heap

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: 24 consumers and one row of 4 MB ended their site with OutOfMemoryError.

Cause: [the senders reserved no memory](wide-text-row-crashes-stream-sites.md).

Fix: they share the budget of transactions. One that lacks memory frees what it holds, and resumes after its last sent record.

Cost: a stream ends with 53200 if the budget stays exhausted for 3 s.

Test: `ChangeSenderTest.reservesMemoryForTheTextOfARow`.
