# A replica drops commits while it sends large rows

Status: fixed

Found by the second independent test of the core at 13a8d40.

Symptom: beside rows of 2 to 4 MB, 17 to 42% of a replica's other updates got 40001. Nothing wrong was stored.

Cause: `FeedChannel.offerFrame` dropped a payload while the connection's buffer was full, and `UpstreamLink` sent it again only to a new upstream.

Fix: such payloads wait in order in `UpstreamLink`, for at most ten failure timeouts. Each submission and each message from the upstream retries them. This covers forwarded payloads, and those for a new upstream.

Failed attempts: none.

Cost: a waiting payload is held twice in memory.

Test: `UpstreamLinkTest.sendsAPayloadThatFoundTheBufferFull`. `FeedTest` covers the feed's size guard, and fails without it.
