# Concurrent reads of one large `jsonb` row exhausted the heap

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: 60 sessions that read a document of 2 MB ended a site.

Cause: a read reserved four times the stored size, but the decoded value takes over ten times.

Fix: a row reserves 20 times its size before a `jsonb` or array column is decoded.

Cost: fewer such reads run at once before 53200.

Test: `WorkingMemoryTest.shortStatementWithLargeWorkingMemoryIsRefused`.
