# A cursor omitted rows after a failed FETCH

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: after a timeout under a savepoint, the next FETCH continued behind rows that the client had discarded.

Cause: only a cursor with volatile functions remembered its failure.

Fix: any portal whose FETCH, MOVE or Execute has failed answers 55000 from then on.

Cost: none.

Test: `CursorStateTest.cursorCannotContinueAfterAFailedFetch`.
