# A procedure that changed search_path failed after its first COMMIT

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: it got 42883 halfway.

Cause: each of its transactions planned the CALL again before it continued.

Fix: a suspended call, also a nested one, falls back to the plan that has started it.

Failed attempts: always using that plan, which kept [an enum's former labels](procedure-keeps-enum-labels.md) in the result.

Cost: none.

Test: `ProcedureTransactionTest.callContinuesAfterItsNameNoLongerResolves`.
