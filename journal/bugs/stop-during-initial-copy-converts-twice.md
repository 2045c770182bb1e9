# A stop's hint made the operator convert values twice

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: a conversion committed before the initial copy of its table took its snapshot. The hint said to run it at the subscriber, which already had
the new values.

Cause: each table is copied at a snapshot of its own, which can follow the stop. The hint and the guide assumed the slot's position.

Fix: both now demand a new copy if `srsubstate` of the table is not `r`. A PostgreSQL subscriber sets that state only once the main stream has passed
the copy, so the test misses no such copy. The publisher cannot decide it, because a consumer's copies are not tied to its slot.

Failed attempts: none.

Cost: none.

Test: `PublicationChangeTest.streamStops` checks the hint.
