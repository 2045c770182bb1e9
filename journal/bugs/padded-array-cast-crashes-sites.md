# A cast to `char(n)[]` ended a site, and in a build all sites

Status: fixed from cluster version 6. Open for hundreds of arguments that each call a routine

Found by the independent test of clients. Release 0.4.0 has it.

Symptom: a cast of 2,000 short strings to `char(1000000)[]` ended the site with OutOfMemoryError. In `ALTER TABLE ... TYPE`, it ended every site.

Cause: the padding of the elements was reserved nowhere. Only replay charged it.

Fix: a cast, its constant folding, and the binary input of such an array reserve the padded size first, and get 54000 or 53200.
A site of release 0.4.0 would complete a build that this refuses, so casts stay unlimited until the upgrade is finalized.

The first fix was incomplete: the independent test of dumps ended sites at b9927a9f with a literal, and with `jsonb_to_record`. The check of a literal now has the limit of a folding.
`PaddingCounter` reserves an array or a record that contains `char(n)` as it grows, in conversions from JSON, casts of members and PL/pgSQL's conversion of records.
The text input of an array already reserved each element.

The second fix was incomplete too: the independent test of padding at b970b386 ended sites with `ARRAY[...]::char(n)[]` and `VALUES`, which cast each member alone.
A cast to a `char(n)` with n above 4,096 now counts toward its row's memory, as a function's large result does, and is not cached. A plan folds such casts up to 1 MiB in all,
and reserves each folded cast that has grown, since 150,000 constants of `char(4096)` also ended a site. A constructor sums its wide members, because a routine's call resets the row's charge.

Failed attempt: folding no wide cast. The independent test of padding at 95eea4e7 showed that such a constant then matched no partial index in `ON CONFLICT`.

Still open: that reset also hides the wide values in other lists, such as a function's arguments. A fix needs each list to sum its members. Below cluster version 6, all of these crashes remain.

Cost: an array whose padded size exceeds the memory limit of a statement, or of a build's row, is refused although the heap might hold it.
A replay that pads more than 1 MiB in one value aborts. A literal that pads to more than about 1 MiB is checked only when it is evaluated.
Beyond that 1 MiB, a wide constant is padded for each row, and matches no partial index.

Test: `PaddingMemoryTest`, where `argumentsThatCallARoutineAreReserved` is expected to fail; `BuildLimitsTest.paddingOfAnArrayCountsTowardTheMemoryLimit`, `paddingOfAParsedArrayCountsTowardTheMemoryLimit`, `paddingOfConstructorMembersCountsTowardTheMemoryLimit` and `CopyMemoryTest.binaryArrayReservesItsPadding`.
