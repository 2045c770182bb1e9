# A COMMIT that was refused for lack of workers left its block open

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: it got 53000 with the status `E`, after which psycopg2 got 25P02 for good. No release had the bug.

Cause: only a COMMIT that had started ended its block.

Fix: every error of a COMMIT ends the block.

Cost: none.

Test: `RefusedCommitTest`.
