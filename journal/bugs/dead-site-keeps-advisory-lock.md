# A dead site keeps an advisory lock

Status: fixed

Found by the independent test of clients' histories at 13a8d40.

Symptom: A lock that a site outside the view had requested was never released.

Cause: Only a view entry releases it, and none followed, because the members did not change.

Fix: `Membership` orders another view entry after a non-member's payloads: once that site is silent, and every 5 s until
then.

Failed attempts: none.

Cost: A site that sends but cannot ack adds a view entry every 5 s.

Test: `TimingScenarioTest.ordersViewAfterLastPayloadOfNonMember`.
