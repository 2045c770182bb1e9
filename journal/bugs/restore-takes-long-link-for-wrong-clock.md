# A restore refused right clocks while a standby was down

Status: fixed

Found by the independent test of the store's fixes.

Symptom: of three voters, one was 190 ms away, and the standby was down. `restore --to-time` said that the clocks disagree, for five of six targets. 0.4.0 restored them.

Cause: a lease that is 150 ms older than the stable entries counted as a slow clock. Only a majority of the voters is sure to be faster, and [a disagreement](wrong-clocks-outvote-running-site.md) needs a majority of all sites.

Fix: a minority of the running sites dissents only if its clocks were behind an entry that it had already applied, which no link delay can cause.

Failed attempts: none. Counting only the voters would let their wrong clocks outvote a majority of all sites.

Cost: a disagreement of less than such a site's round trip is no longer refused.

Test: `TimeSearchTest.tellsALongLinkFromASlowClock`.
