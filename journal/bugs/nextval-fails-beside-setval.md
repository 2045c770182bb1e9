# nextval got 40001 beside range reservations

Status: fixed

Found by the independent test of clients at 36ccae7: 10% of the calls failed, and 1.4% on 13a8d40.

Symptom: "the sequence was changed concurrently".

Cause: A `setval` was ordered just before the site's request for a block, which named the earlier generation.

Fix: The draw is repeated with the latest generation.

Failed attempts: none.

Cost: none.

Test: `SetvalRollbackTest.drawFollowsASetvalThatOvertakesItsReservation`.
