# A new partition's rows were not streamed if its parent was published meanwhile

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: an import created and filled a partition while another session published its parent. The rows were in neither the snapshot nor the stream.
Likewise, a renamed enum label beside a new publication caused no stop.

Cause: the origin derives a schema change's records from the publications of its snapshot. A new publication conflicted only with the writers of
existing storage.

Fix: while a slot may exist, `PublicationReads` makes the transaction depend on the memberships of each table that it changes and of its new
ancestors. A change of any other object depends on all publications, unless its kind is listed as harmless. A commit is also recorded if no
publication exists yet.

Failed attempts: none.

Cost: such transactions can get 40001 beside a change of a publication, and DDL on a partition also beside a new foreign key to its table. DDL can
conflict with the first slot even if there is no publication.

Test: `PublicationChangeTest.commitBesideANewPublicationIsSentOrAborted`.
