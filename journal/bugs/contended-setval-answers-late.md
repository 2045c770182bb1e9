# A contended `setval` gets its answer after a minute

Status: open

Found by the independent test of recorded bugs at e16199f4.

Symptom: while blocks at a near site call `setval` in a loop, an autocommit `setval` of that sequence at a distant site gets 40001 after 60 s.

Cause: its site repeats it for a minute, and transaction blocks do not queue behind it.

Not yet tried: letting blocks yield to the oldest queued statement. A timeout of 3 s alone would fail the statements that now commit after some lost rounds.

Test: `SchemaChangeFairnessTest.setvalBesideTransactionBlocksAnswersLate` is expected to fail.
