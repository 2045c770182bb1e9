# Renaming a publication dropped the unsent changes

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber that continued under the new name silently missed the changes from before the renaming.

Cause: the stream's definitions refer to publications by the name of their time.

Fix: from cluster version 4, `PublicationHistory` keeps the former names as long as their changes, and the sender translates its names.

Cost: below version 4, a renaming gets 55000 while a slot exists.

Test: `ChangeSenderTest.sendsTheChangesFromBeforeARename`.
