# A staged COPY saw a new snapshot and time in each part

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: `DEFAULT now()` had several values, and a stable default stored the states before and after a concurrent update.

Cause: each part is a transaction of its own, and only volatile defaults prevented staging.

Fix: all parts use the first one's timestamps (`ContinuedStatement`). A default that calls a stable user-defined function
prevents staging too.

Cost: a COPY that uses such a default is one transaction, so it gets 54000 past the size limit.

Test: `LargeCopyTest`.
