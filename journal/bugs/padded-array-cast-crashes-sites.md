# A cast to `char(n)[]` ended a site, and in a build all sites

Status: fixed from cluster version 6. Open for a row of many large values with routine calls between them, and for constants that no single plan reserves

Found by the independent test of clients. Release 0.4.0 has it.

Symptom: a cast of 2,000 short strings to `char(1000000)[]` ended the site with OutOfMemoryError. In `ALTER TABLE ... TYPE`, it ended every site.

Cause: the padding of the elements was reserved nowhere. Only replay charged it.

Fix: a cast, its constant folding, and the binary input of such an array reserve the padded size first, and get 54000 or 53200.
A site of release 0.4.0 would complete a build that this refuses, so casts stay unlimited until the upgrade is finalized.

The first fix was incomplete: the independent test of dumps ended sites at b9927a9f with a literal, and with `jsonb_to_record`. The check of a literal now has the limit of a folding.
`PaddingCounter` reserves an array or a record that contains `char(n)` as it grows, in conversions from JSON, casts of members and PL/pgSQL's conversion of records.
The text input of an array already reserved each element.

The second fix was incomplete too: the independent test of padding at b970b386 ended sites with `ARRAY[...]::char(n)[]` and `VALUES`, which cast each member alone.
A cast to a `char(n)` with n above 4,096 now counts toward its row's memory, as a function's large result does. A plan
reserves each folded cast that has grown, since 150,000 constants of `char(4096)` also ended a site. A constructor sums its wide members, because a routine's call resets the row's charge.

Failed attempts: folding no wide cast, and folding only the first 1 MiB of them. The independent tests of padding at 95eea4e7 and 242b891c showed that such a constant then matched no partial index in `ON CONFLICT`.

Still open: that reset also hides the large values of a select list or of a call's arguments, and the results of `rpad` in a constructor. It ends the statement's site, as in 0.4.0.
A fix has to restore the row's charge after each call, which can refuse rows whose values are garbage by then. None was built.
The independent test of padding at 3f8ba8ae also ended a site with 200 constants of `char(10000000)` in a CHECK, an index predicate, the statements of one routine, or the arrays of a CASE.
`TableCompiler` reserves nothing, each plan reserves only its own constants, and a cached result has no reservation. No fix was built. Whether a replay or a build can end several sites so was not established.
Below cluster version 6, all of these crashes remain.

Cost: an array whose padded size exceeds the memory limit of a statement, or of a build's row, is refused although the heap might hold it.
A replay that pads more than 1 MiB in one value aborts. A literal that pads to more than about 1 MiB is checked only when it is evaluated.
A plan counts each padded constant twice: with a `memory.budget` of 1200MB, 20,000 constants of `char(4000)` pass, and 35,000 get 53200.

Test: `PaddingMemoryTest`, where `argumentsThatCallARoutineAreReserved` and `constantsOfADefinitionOrARoutineAreReserved` are expected to fail; `BuildLimitsTest.paddingOfAnArrayCountsTowardTheMemoryLimit`, `paddingOfAParsedArrayCountsTowardTheMemoryLimit`, `paddingOfConstructorMembersCountsTowardTheMemoryLimit` and `CopyMemoryTest.binaryArrayReservesItsPadding`.
