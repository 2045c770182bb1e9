# Deleting duplicates and adding a primary key deleted a subscriber's live row

Status: fixed

Found by: the second independent test of clients at 13a8d40.

Symptom: the deletion of a duplicate arrived as a deletion by the new key, which names the surviving row.

Cause: a transaction's changes are encoded under its final definition, in whose key its earlier rows were not unique.

Fix: in a transaction that adds a primary key without a rewrite, the sender uses `REPLICA IDENTITY FULL` for that table. The stream already
holds those old rows.

Cost: if the previous definition is no longer retained, any redefinition of a table with such a key is sent that way.

Test: `ChangeSenderTest.deletionBeforeANewPrimaryKeyNamesTheWholeRow`.
