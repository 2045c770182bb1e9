# A restore omits a view that groups by the primary key of a partitioned table

Status: open

Found by the independent test of dumps at b9927a9f. Release 0.4.0 has it.

Symptom: the restore of a materialized view that groups by such a key, and selects another column, gets 42803 and lacks the view. With `pg_restore --jobs`, an ordinary view can fail too.
The placeholder of pg_dump then stays, and returns one row of nulls.

Cause: the view depends only on the parent's constraint, which `ALTER TABLE ONLY` adds before the indexes of the partitions are attached. `GroupingCheck` accepts only a readable primary key.

Fix: none. Create the view after the restore, or add the other columns to its GROUP BY.

Failed attempts: none was built. Until every partition has its index, nothing keeps the key unique, so a query that relied on it could return an arbitrary row's value for a group.
A fix must accept the key in the definition of a view, and still refuse each use of that view until the key is readable.

Test: `PartitionedKeyGroupingTest`, which is expected to fail.
