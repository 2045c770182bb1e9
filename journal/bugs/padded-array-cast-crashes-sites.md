# A cast to `char(n)[]` ended a site, and in a build all sites

Status: fixed from cluster version 6

Found by the independent test of clients. Release 0.4.0 has it.

Symptom: a cast of 2,000 short strings to `char(1000000)[]` ended the site with OutOfMemoryError. In `ALTER TABLE ... TYPE`, it ended every site.

Cause: the padding of the elements was reserved nowhere. Only replay charged it.

Fix: a cast, its constant folding, and the binary input of such an array reserve the padded size first, and get 54000 or 53200.
A site of release 0.4.0 would complete a build that this refuses, so casts stay unlimited until the upgrade is finalized.

The first fix was incomplete: the independent test of dumps ended sites at b9927a9f with a literal, and with `jsonb_to_record`. The check of a literal now has the limit of a folding.
`PaddingCounter` reserves an array or a record that contains `char(n)` as it grows, in conversions from JSON, casts of members and PL/pgSQL's conversion of records.
The text input of an array already reserved each element.

The second fix was incomplete too: the independent test of padding at b970b386 ended sites with `ARRAY[...]::char(n)[]` and `VALUES`, which cast each member alone.
A cast to a `char(n)` with n above 4,096 now counts toward its row's memory, as a function's large result does, and is neither folded nor cached.

Cost: an array whose padded size exceeds the memory limit of a statement, or of a build's row, is refused although the heap might hold it.
A replay that pads more than 1 MiB in one value aborts. A literal that pads to more than about 1 MiB is checked only when it is evaluated.
A constant that is cast to such a wide `char(n)` is padded for each row.

Test: `BuildLimitsTest.paddingOfAnArrayCountsTowardTheMemoryLimit`, `paddingOfAParsedArrayCountsTowardTheMemoryLimit`, `paddingOfConstructorMembersCountsTowardTheMemoryLimit` and `CopyMemoryTest.binaryArrayReservesItsPadding`.
