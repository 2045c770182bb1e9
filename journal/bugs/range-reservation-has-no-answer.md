# A range reservation got no answer for 14 s

Status: fixed

Found by the independent attack on the fixes of transactions at 9dd59b61. 13a8d40 has it too.

Symptom: Five sessions at three sites ran `SELECT setval(s, nextval(s) + 99)`, and those of one site kept losing.

Cause: Every `setval` conflicts with every other. The origin repeated the loser for up to a minute, as a parallel restore needs.

Fix: A range reservation has the retry limits of an ordinary statement, and a draw makes at most 8 attempts.

Failed attempts: none.

Cost: The loser gets 40001 instead of a late answer.

Test: `SetvalRollbackTest.rangeReservationIsNotRepeatedBeyondTheAnswerTimeout`.
