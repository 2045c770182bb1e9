# A procedure's notices are dropped if its site repeats a transaction

Status: open

Found by the independent test of clients and connectors at e16199f4.

Symptom: the loser of two concurrent calls succeeds without the warning "sold out", which only its repetition has raised.

Cause: a repetition collects its notices for the replacement of a held result, and a procedure's COMMIT has no such result.

Not yet tried: sending them at the COMMIT. The notices of the first execution must then be withdrawn, or the client gets some twice.

Test: `InterruptedWaitTest.repetitionOfAProcedureDropsItsNotices` is expected to fail.
