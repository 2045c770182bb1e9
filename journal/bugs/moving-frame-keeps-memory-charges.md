# A moving window frame kept the memory charge of each discarded state

Status: fixed from cluster version 6

Found by the independent test of roles. For `min`, `max` and [wide sums](sums-of-wide-numerics-exhaust-heap.md), no release has it.

Symptom: `max(text) OVER (ORDER BY i ROWS 1 PRECEDING)` over 300,000 values of 1,500 bytes failed with 53200. `sum` of wide numbers and `array_agg` did likewise.

Cause: `WindowPartition` creates a state whenever the frame's start moves, but released the charges of all states only after the partition.

Fix: it releases the charge with the state. A replay's memory limit depends on that charge, hence the version.

Cost: none.

Test: `ExtremeValueMemoryTest.movingFrameIsChargedOnlyForItsCurrentState`.
