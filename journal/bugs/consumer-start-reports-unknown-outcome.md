# A consumer that starts at a failing site gets 40003

Status: fixed

Found by `ordo fault-test --consumers 2` at 784a217. It is a regression from the fix that gave administrative changes 40003.

Symptom: START_REPLICATION at a site that had just lost its majority answered "the outcome of the change is unknown", instead of
the 57P03 after which a consumer tries another site.

Cause: `ReplicationSlots` took each of its messages for a change that the client had requested, also a barrier or a lease.

Fix: Only the creation, the advance and the drop of a slot, and a change of the retention, can get 40003.

Failed attempts: none.

Cost: None.

Test: `SlotFailoverTest.consumerThatStartsAsItsSiteIsCutOffGetsAConnectionError`.
