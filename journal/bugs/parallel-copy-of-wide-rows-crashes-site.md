# Parallel COPY of wide rows ended the site

Status: fixed

Found by the independent test of clients. Release 0.4.0 has it for COPY FROM.

Symptom: with a `memory.budget` of 1500MB, 24 sessions that loaded rows of 3.5 MB ended the site with OutOfMemoryError. With 1200MB, so did 32 sessions that exported such rows as CSV.

Cause: COPY FROM reserved its buffers only before each batch, and not the copies that it makes of a row. COPY TO kept two buffers of its largest row, which no account covered.

Fix: COPY FROM reserves six times a row's size before it decodes the row, and its buffers after each batch too. COPY TO reserves twice as much as a query for a row, and drops buffers above 256 KiB after it.

Cost: many parallel COPY statements with rows of megabytes get 53200 sooner. With 1500MB, 8 loads of such rows still pass.

Test: `CopyMemoryTest.wideRowReservesTheCopiesOfItsDecoding`, `wideOutputRowReservesTheBuffersOfItsEncoder` and `encoderDropsTheBufferOfAWideRow`.
