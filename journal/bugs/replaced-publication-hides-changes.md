# Replacing a publication through a rename lost the changes in between

Status: fixed

Found by the independent test of the fixes at ffaa18a2.

Symptom: a publication was renamed or dropped, a row was inserted, and another publication got the name. The subscriber continued without that row.

Cause: [the record of former publications](reattached-partition-diverges-subscriber.md) ignored renames, although consumers follow names.

Fix: a rename counts as a removal from one name and an addition to another. It causes no stop if the renamed publication has had the table since the
name was lost.

Failed attempts: the first fix also excused a rename if the former publication had lost only the table, and kept its name.

Cost: while a slot exists, a rename writes one row for each table of the publication.

Test: `PublicationChangeTest.streamStops` and `streamContinues`.
