# A cast to `char(n)[]` ended a site, and in a build all sites

Status: fixed from cluster version 6

Found by the independent test of clients. Release 0.4.0 has it.

Symptom: a cast of 2,000 short strings to `char(1000000)[]` ended the site with OutOfMemoryError. In `ALTER TABLE ... TYPE`, it ended every site.

Cause: the padding of the elements was reserved nowhere. Only replay charged it.

Fix: a cast, its constant folding, and the binary input of such an array reserve the padded size first, and get 54000 or 53200.
A site of release 0.4.0 would complete a build that this refuses, so casts stay unlimited until the upgrade is finalized.

Cost: an array whose padded size exceeds the memory limit of a statement, or of a build's row, is refused although the heap might hold it.

Test: `BuildLimitsTest.paddingOfAnArrayCountsTowardTheMemoryLimit` and `CopyMemoryTest.binaryArrayReservesItsPadding`.
