# A parallel restore of large `bytea` values got 53200

Status: fixed

Found by the independent test of dumps at b9927a9f. It was a regression from the fix of [parallel COPY of wide rows](parallel-copy-of-wide-rows-crashes-site.md), and no release has it.

Symptom: with a `memory.budget` of 1200MB, `pg_restore -j4` of values of 4 MB got 53200 in 2 of 4 runs.

Cause: COPY FROM reserved six times the text of a row. The hexadecimal text of a `bytea` is twice as long as its value.

Fix: such a field counts with the size of its value.

Cost: none. More jobs or a smaller budget can still get 53200.

Test: `CopyMemoryTest.hexadecimalFieldReservesTheCopiesOfItsValue`.
