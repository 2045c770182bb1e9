# Concurrent large transactions exhaust a small heap

Status: open

Found by: a stress test of [the fix of their stalls](bug-concurrent-large-transactions-stall-sales.md). 784a217 has it too.

Symptom: three clients keep inserting 50 to 115 MB at a time at a site with a budget of 1 GB, which exits with OutOfMemoryError within a
minute.

Cause: not fully known. The bounds on open transactions, staged chunks, unwritten rows and pinned generations add up to more than the heap.

Fix: none yet. They need one shared budget. Run fewer large transactions at once, or raise the budget.

Failed attempt, kept because it lowers the peak: each row is freed as it is encoded, and a large transaction waits for the store before it
grows while over a quarter of the budget is in use. The site still crashed in 2 of 2 runs.

Cost: a large transaction can wait for the store for up to 20 s in all, and notices a cancellation only afterwards.

Test: none shows the crash. `UnwrittenRowsTest` covers the wait.
