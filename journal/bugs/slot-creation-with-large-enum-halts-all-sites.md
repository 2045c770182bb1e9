# The first slot copied a large enum for each published table

Status: fixed

Found by: the independent test of access and resources at 13a8d40.

Symptom: every site exited with OutOfMemoryError, again at each start.

Cause: each stored definition embeds its enums, and all are written in one entry without a limit.

Fix: the definitions may take a sixth of the smallest heap. The origin checks that for the first slot and for DDL, and from cluster version
4 the state machine checks it again at the slot's position. DDL beyond the limit conflicts with a concurrent first slot. A consumer caches a
bounded number of labels.

Cost: such a schema gets 54000. Below version 4, DDL that crosses the limit gets it without a slot too, because it could be ordered between
the origin's check and a slot's creation.

Test: `HeapLimitTest.refusesASlotWhoseDefinitionsAreTooLarge`, `refusesDefinitionsThatAreTooLargeForASlot` and
`refusesDefinitionsThatASlotInFlightWouldNotCheckAgain`.
