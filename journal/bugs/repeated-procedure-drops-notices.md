# A procedure's notices are dropped if its site repeats a transaction

Status: fixed

Found by the independent test of clients and connectors at e16199f4.

Symptom: the loser of two concurrent calls succeeds without the warning "sold out", which only its repetition has raised.

Cause: a repetition collected its notices for the replacement of a held result, and a procedure's COMMIT has no such result.

Fix: such a repetition sends its notices as it raises them. None arrives twice, because an execution that has raised a notice is not repeated.

Cost: none is known, and none was measured.

Test: `InterruptedWaitTest.repetitionOfAProcedureSendsItsNoticesOnce`.
