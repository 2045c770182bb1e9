# A recursive modification could overflow the stack before its depth limit

Status: fixed

Found by `ResourceLimitsTest` on a busy machine.

Symptom: `ResourceLimitsTest` failed now and then with a StackOverflowError. A session reports that as 54001 too.

Cause: compiled by C1, 2,000 levels of a function that inserts take up to 1 MiB of stack.

Fix: beyond the depth that replay allows, a modification counts four more levels.

Cost: such recursion ends about a seventh earlier.

Test: `ResourceLimitsTest.excessiveStatementGetsLimitError`.
