# A second publication hid a table swap

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: beside a publication of all tables, a swap did not stop the stream of another publication, whose subscriber applied the new table's changes
to the old one.

Cause: a name was examined only when a table first appeared under it in any publication.

Fix: it is examined whenever the table joins a publication. The row of a name keeps two published owners, so that the new table cannot displace the
old one. Release 0.4.0 reads its first field as before.

Failed attempts: none.

Cost: a table that has taken a name also stops a publication that it joins much later.

Test: `PublicationChangeTest.streamStops`.
