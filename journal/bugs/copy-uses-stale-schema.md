# A COPY beside DDL lost rows, and broke indexes and constraints

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: DDL on a partition, or on a table that a trigger writes, committed while a COPY was open. The COPY succeeded, and its rows were lost, missing
from an index, or in the wrong partition.

Cause: the inserter keeps the definitions of its start. Between two batches the snapshot advanced past the DDL, since the transaction had not used
that table yet.

Fix: while an operation continues a statement, the snapshot passes no schema change. Certification then sees the conflict.

Failed attempts: none.

Cost: such a COPY gets 40001. After any DDL, the snapshot of an open COPY no longer advances.

Test: `CopyBesideDdlTest`.
