# New code that a generated column reached through a view did not stop the stream

Status: fixed

Found by the independent test of clients at da82c549.

Symptom: a generated column called an IMMUTABLE function that selected from a view. After that view or a function in it was replaced, the stream continued, and a
subscriber computed the column with the former code.

Cause: `CalledRoutines` followed only routines.

Fix: it also follows and compares the views that a tree uses or a quoted body names. A replaced or renamed view conflicts with a concurrent change of a publication.

Failed attempts: none.

Cost: a change of a view whose name is any word of such a body stops the stream too. While a slot exists, replacing a view can get 40001 beside a change of a publication.

Test: `PublicationChangeTest.streamStops` and `commitBesideANewPublicationIsSentOrAborted`.
