# EXECUTE of a long text exhausted the heap

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: four DO blocks that executed 2 MB of text each ended a site.

Cause: only a text that the client sent reserved memory.

Fix: EXECUTE, the compilation of a routine and the planner call `reserveWorkingMemory`. A statement reserves the largest such
amount. Replay ignores it.

Cost: none.

Test: `WorkingMemoryTest.shortStatementWithLargeWorkingMemoryIsRefused`.
