# A second publication hid a table swap

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: beside a publication of all tables, a swap did not stop the stream of another publication, whose subscriber applied the new table's changes
to the old one.

Cause: a name was examined only when a table first appeared under it in any publication.

Fix: it is examined whenever the table joins a publication. The row of a name keeps its last table in each publication, and release 0.4.0 reads
its first field as before. A join stops the stream if that publication had another table under the name, or if another one had, still exists and
lacks the new table, since a consumer can have both.

Failed attempts: a stop at every later join of a table that had taken a name. It stopped publications that never had the former table.

Cost: the row of a name grows with its publications.

Test: `PublicationChangeTest.streamStops`.
