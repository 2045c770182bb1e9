# A window function kept the memory charge of each computed argument

Status: fixed from cluster version 6

Found by the review of [the fix for moving frames](moving-frame-keeps-memory-charges.md). Release 0.4.0 has it.

Symptom: `lag(upper(body))` over 15,000 values of 20 kB failed with 53200, although `lag(body)` spilled. So did `lead`, `first_value`, `last_value` and `nth_value`.

Cause: a function's result is charged until the next row, and `WindowPartition` announced no row while it computed the results of a partition.

Fix: it releases those charges after each result. A replay's memory limit depends on them, hence the version.

Failed attempts: none.

**Cost:** none.

Test: `ExtremeValueMemoryTest.windowFunctionIsChargedOnlyForItsCurrentArgument`.
