# After 40003, psycopg's prepared statement was missing

Status: fixed

Found by the independent test of the fixes at 98b4f529. It was a regression of 59f15901, and no release has it.

Symptom: a pipeline of psycopg got 40003. Each later execution of its statement on that connection got 26000. In the raw protocol, the
unnamed statement of a retracted Parse stayed.

Cause: the session dropped each named statement whose ParseComplete it retracted, but psycopg counts a statement as prepared once it has sent
the Parse.

Fix: such a statement stays, and the next Parse of its name replaces it. It is dropped if the client could expect another text: if it is
unnamed, or its name was closed in the retracted part.

Failed attempts: none.

Cost: none.

Test: `HeldResultTest.unknownOutcomeKeepsARetractedStatementUnlessItsNameHadAnotherText`.
