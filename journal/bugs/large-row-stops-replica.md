# One large row stops a replica behind a slow link

Status: fixed

Found by the independent test of the core at 36ccae7.

Symptom: after a row of 3 MB, a replica with a downlink of 20 Mbit/s refused all reads, also after a restart.

Cause: only complete messages counted as progress. After 400 ms, the replica changed to another upstream, which sent the row from its start.
The timeouts for receiving and sending on any bulk channel had the same mistake.

Fix: `UpstreamLink` doubles the time for a message whenever it leaves an upstream whose bytes still arrive. `NettyBulkChannel` times out only without progress, which also covers state transfers.

Failed attempts: keeping any upstream whose bytes arrive held the replica on a degraded link, as a second independent test showed.

Cost: a replica returns to its preferred upstream only 10 s after the last slow message. Its lease still lapses while such a row arrives.

Test: `UpstreamLinkTest` and `NettyBulkChannelTest`.
