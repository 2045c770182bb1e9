# A test no longer detected a limit on a transaction that has written

Status: fixed. The product was not affected

Found by the independent test of the limit on costly updates at 5e574278, with a mutant.

Symptom: without the call of `isRefusable` in `StatementLoop.runUpdateOnWorker`, all of `CostlyUpdateRefusalTest` passed. Before ff5b9587, three of its tests failed.

Cause: that commit made the test's overload cheaper. Its permits then expired within the writer's timeout, so the writer got one.

Fix: the writer's time for waiting is used up before its costly statement, like the client's.

Cost: none.

Test: with that mutant, `refusesACostlyUpdateOnBusyCoresOnlyBeforeTheFirstWrite`, `admitsAnOpenWriterAfterARefusal` and `refusesACostlyBlockThatVariesInAString` fail again.
