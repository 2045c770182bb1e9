# A table that returned to a publication left its subscriber wrong

Status: fixed

Found by the independent test of field use at e16199f4.

Symptom: after DETACH PARTITION, an UPDATE and ATTACH PARTITION, a subscriber kept the old rows without an error. `ALTER PUBLICATION ... DROP TABLE`
and `ADD TABLE` did the same.

Cause: no stop covered the changes that a table gets while it is unpublished.

Fix: the publications that a table has left are stored. If it joins one of that name, or any while the former one exists, the stream stops and demands
a new copy. The exception is a transaction that removes and adds the table without changing it.

Failed attempts: none.

Cost: across transactions the stream also stops if no row has changed, since nothing records the writes of an unpublished table.

Test: `PublicationChangeTest.streamStops` and `streamContinues`.
