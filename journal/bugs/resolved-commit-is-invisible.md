# A read after the answer `committed` lacked that commit

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: in 18 of 20 transactions, `ordo_resolve_request` answered `committed`, and the next query found no ticket.

Cause: the statement took its snapshot before the resolution waited for the order, and nothing moved it afterwards.

Fix: if the snapshot lacks the commit, it moves to the latest state. If earlier reads prevent that, later reads are compared with that state, as after the grant of a lock, and one that differs gets 40001.

Failed attempts: none.

Cost: one more lookup for each answer `committed`, and that 40001.

Test: `RequestOutcomeTest.readAfterAResolutionHasTheCommit`, and the three tests after it.
