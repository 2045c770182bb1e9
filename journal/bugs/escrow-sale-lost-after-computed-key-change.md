# An escrow write after a computed key change overwrote sales

Status: fixed

Found by the independent test of the core at 784a217.

Symptom: after a trigger or a generated column had changed a row's key, a write of its escrow column erased concurrent sales.

Cause: only keys that the statement assigned were compared.

Fix: at COMMIT, the origin looks in the writes for a removed key that no escrow change records, and then certifies the values read
from that table.

Cost: such a transaction gets 40001 beside a sale, as documented.

Test: `EscrowTrackingTest.keyChangeByATriggerHasTheReadCertified`.
