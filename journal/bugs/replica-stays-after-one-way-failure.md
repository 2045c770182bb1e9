# A replica stays with an upstream that receives nothing from it

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: While only the direction from a replica to its upstream was blocked, the replica refused reads and updates for 30 s.

Cause: Entries kept arriving, so the replica took its upstream for healthy, while its lease renewals were lost.

Fix: The upstream ends the feed after two failure timeouts and one renewal interval without a byte, and the replica dials all sites.
Bytes count rather than messages, so a large row on a slow link does not end the feed.

Failed attempts: none.

Cost: A replica that pauses for a second reconnects.

Test: `FeedTest.endsTheFeedOfAReplicaWhoseMessagesDoNotArrive`.
