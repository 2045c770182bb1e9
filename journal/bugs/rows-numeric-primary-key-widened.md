# Widening a numeric primary key made every key NULL

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: after `ALTER id TYPE numeric` on a `numeric(p,s)` key, queries and dumps returned NULL for it, and updates failed.

Cause: with a precision, only the row's key holds the column. Without one it is read from the value, and the change did not
rewrite the rows.

Fix: the change rewrites the table. For rows that an earlier release has affected, `TableLayout.Decoder` takes the column
from the key. Their trailing zeros are lost, and indexes that were written since may be wrong: `ALTER id TYPE numeric USING
id` rebuilds them.

Cost: the change reads and writes the table in one transaction. Below cluster version 4, a statement that reads an affected
row is not replayed.

Test: `ColumnTypeChangeTest`, which also compares all pairs of types with a rewrite.
