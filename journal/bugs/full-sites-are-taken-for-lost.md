# `recover-majority` takes sites for lost that answer with an error

Status: fixed

Found by the independent test of the core's fixes at 9dd59b6.

Symptom: a working majority at `client.max_connections` answered the command's check with 53300. The recovery went ahead, and two clusters sold the same seat.

Cause: `LostSiteCheck` took every error for silence.

Fix: only a failed connection counts as silence. Any other error refuses the recovery, and is shown.

Failed attempts: none. Cost: if another server has a lost site's address, the operator must call `ordo_recover_majority` directly.

Test: `LostMajorityTest`.
