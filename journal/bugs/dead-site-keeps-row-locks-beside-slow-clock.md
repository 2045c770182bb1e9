# A dead site kept its row locks while another clock was slow

Status: fixed

Found by the independent test of histories at e16199f4.

Symptom: with one of three sites dead, and another's clock 2 minutes slow, the dead site's rows stayed locked for those minutes.

Cause: the 3 s were counted in ordered time, which stands still until the slow clock reaches the dead site's last one.

Fix: from cluster version 6, the locks also expire once each clock of a majority of the voters has itself advanced by 3 s.

Failed attempts: none.

Cost: one more stored row. A dead site's builds and chunks still expire in ordered time, and block nobody meanwhile.

Test: `RowLocksAcrossSitesTest.deadSiteLosesItsRowLocksBesideASlowClock`.
