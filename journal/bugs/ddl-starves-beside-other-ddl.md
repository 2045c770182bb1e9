# A schema change waited without a bound beside other schema changes

Status: fixed

Found by the independent test of the fix for [lost triggers](parallel-restore-loses-triggers.md). No release had the unbounded wait; they gave 40001.

Symptom: a statement got no answer for 33 s while other sessions kept changing the schema. A `setval` at a far site waited for as long
as a nearer site ran others.

Cause: all schema changes conflict, and the loser was repeated up to 10,000 times. The site nearest to the sequencer won every round.

Fix: after a conflict, `SchemaChangeQueue` runs a site's schema changes one at a time, oldest first, and the sites alternate through the
turns that hot rows use. Retries end with 40001 after a minute in which no older statement has committed. On three sites with wide-area
delays, the slowest of 24 sessions at one site now waits 1.6 s instead of 9.4 s, and the slowest of one session at each site 0.7 s instead of 7.5 s.

Failed attempts: the first version let a client's attachment expire in a long queue, so that a repeated script got 25006. A time limit alone was
not tried, since a parallel restore would lose privileges and triggers again.

Cost: while sites contend, DDL waits for about one commit of each earlier session, and they commit up to a quarter fewer schema changes a second.
Transaction blocks do not queue, so a session that keeps committing DDL in blocks can still delay others for that minute.

Test: `SchemaChangeFairnessTest`.
