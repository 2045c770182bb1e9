# A COPY's trigger events exhausted the heap

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: five COPYs into a table with an AFTER ROW trigger ended the site with OutOfMemoryError.

Cause: the events' reservation was released after each batch of input, although they stay until the COPY ends.

Fix: they count toward the reservation of the COPY's buffers.

Cost: such a COPY can get 53200.

Test: `LargeCopyTest.rowsHeldForTriggersCountTowardTheMemoryBudget`.
