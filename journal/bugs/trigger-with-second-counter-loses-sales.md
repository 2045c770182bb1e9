# A trigger erased sales beside a second counter

Status: fixed

Found by the independent test of the last fixes at 0ab0b4af. 13a8d40 has it too.

Symptom: A trigger copied the client's count from another table, and stored 6 beside 10 acknowledged sales.

Cause: [Derived counters](derived-escrow-column-aborts-checkout.md) were replayed whenever the statement changed another counter.

Fix: They are certified if the statement changes that column too, or the transaction has written before.

Failed attempts: none.

Cost: Those checkouts get 40001 beside another sale.

Test: `EscrowReturnedRowsTest.secondCounterDoesNotExemptACopiedValue`.
