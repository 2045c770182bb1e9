# A generated key column stopped a subscriber

Status: fixed, unless the column is computed from columns outside the key

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber with the same table definition refused the first insertion.

Cause: generated columns of the primary key were sent, so that a deletion names its row.

Fix: such a column is omitted if the rest of the key determines it. Otherwise it is still sent, since a deletion would be ambiguous.

Cost: a consumer that relied on the omitted column must compute it.

Test: `ChangeSenderTest.omitsAGeneratedColumnThatTheRestOfTheKeyDetermines`.
