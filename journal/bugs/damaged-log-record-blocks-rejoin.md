# A peer's damaged log record blocks a rejoin

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: A returning site repeated its log repair without end.

Cause: The peer advertised entries of its last segment that it could not read.

Fix: After any failed read, `DurableLogStore` advertises a log that starts behind it, so the other site copies a checkpoint.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.copiesRowsIfLastLogSegmentOfPeerIsUnreadable`.
