# A restore changed the state of a partition's trigger

Status: fixed

Found by the independent test of the operator's tools. Release 0.4.0 has it.

Symptom: a row trigger was disabled on one partition, whose name sorted before its parent's. The dump disabled it before it created the parent's trigger, so the restored partition fired it.

Cause: `pg_depend` lacked the row of type `P` from an inherited trigger to its parent's, by which `pg_dump` orders them.

Fix: `pg_depend` has the rows `P` and `S` of inherited indexes, constraints and triggers. A comparison with PostgreSQL 15 also added those from a partition key and a trigger to their functions.
The dump of a hierarchy of three levels now has PostgreSQL's order of indexes, constraints and triggers. Still absent are the rows from a valid check and a partition key to their own table, and those of PostgreSQL's internal constraints for a referenced partition.

Cost: none. In an earlier dump, run the failed `ALTER TABLE ... TRIGGER` again after the restore.

Test: `RestoreOrderTest.membersOfAPartitionDependOnThoseOfItsParent` and `partitionKeyAndTriggerDependOnTheirFunctions`.
