# Escrow sales were lost under several search paths

Status: fixed

Found by the independent test of transactions at 13a8d40.

Symptom: two acknowledged sales of 10 and 1 left `sold` at 1, when another session ran the same prepared query under another
`search_path` in between.

Cause: sessions share a `CachedStatement`, whose description was that of its last caller's plan. `EscrowReads` read it later, and
recorded the read for the other schema's table.

Fix: a statement's description is final. `PreparedSql.planExecution` yields the statement that describes the plan which runs, and
the transaction captures that one. A query whose new plan may write is admitted again as an update before it runs.

Cost: none.

Test: `StatementDescriptionTest.escrowSaleSurvivesTheSameQueryUnderAnotherSearchPath` and
`queryThatHasBecomeAnUpdateChecksItsRequestIdFirst`.
