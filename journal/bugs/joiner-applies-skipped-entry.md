# A joiner could apply an entry that the sites had skipped

Status: fixed

Found by: the independent test of operations at 71e3321, by reading. In five runs the checkpoint was at or after that entry, so it was not reproduced.

Symptom: a site that copied its rows just after `engine.skip_seqno` took effect could hang on that entry, or apply it and diverge.

Cause: only the sites that voted record a skip, their logs keep the entry's messages, and a checkpoint trails the published seqno.

Fix: a donor refuses a checkpoint that precedes one of its `SkippedEntries`, unless that entry is of an earlier view.

Failed attempts: none.

Cost: such a joiner asks again 2 s later. A donor lists its data directory for each checkpoint.

Test: `AdministrationTest.refusesACheckpointThatPrecedesASkippedEntry`.
