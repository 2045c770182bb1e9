# A read of an escrow column through a MATERIALIZED query conflicted

Status: fixed

Found by the independent test of the SQL fixes, after MATERIALIZED had taken effect.

Symptom: a checkout got 40001 beside another sale.

Cause: the columns of a shared WITH query do not name their table, so the read was not recognized.

Fix: those of a plain MATERIALIZED query do, as when it was inlined.

Cost: none.

Test: `EscrowReturnedRowsTest`.
