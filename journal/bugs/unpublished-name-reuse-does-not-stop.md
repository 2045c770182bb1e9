# A published table took an unpublished one's name without a stop

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: a subscriber with the whole schema had a table of that name outside its subscription, and discarded the changes.

Cause: only the former names of published tables were stored.

Fix: those of all tables are stored, and a published table that is renamed to one stops the stream.

Failed attempts: none.

Cost: while a slot exists, one row for each name of a dropped or renamed table.

Test: `PublicationChangeTest.streamStops`.
