# A replica drops commits while it sends large rows

Status: open

Found by the second independent test of the core at 13a8d40.

Symptom: beside rows of 2 to 4 MB, 17 to 42% of a replica's other updates get 40001. Nothing wrong is stored.

Cause: `FeedChannel.offerFrame` drops a payload while the connection's buffer is full, and `UpstreamLink` sends it again only to a new upstream.

Fix: none yet.

Failed attempts: none.

Test: `UpstreamLinkTest.sendsAPayloadThatFoundTheBufferFull`, which is expected to fail.
