# The same error at a majority outvotes the correct site

Status: open

Found by: the independent test of the project's records at 13a8d40.

Symptom: `ordo verify` replaces the correct store if a majority has the same wrong row.

Cause: it compares the sites with each other.

Fix: none is complete. If two sites have computed the row A and one the row B, their stores and any checksums of their writes are the same
whether A or B is right. So a rule that keeps B also keeps a single site's error. Errors that spread by a copy are covered: `Lineage` counts
copies of one store once. The outvoted rows stay in `data/discarded`.

Not built: a checksum of the whole state that each write maintains. It would let a site judge its own disk, as in the test, but not an error
in computing the row. Each write would have to read its old row, and each TRUNCATE its table, on the apply thread.

Test: `AdministrationTest.verifyFindsTheSameWrongRowAtMajority`, which is expected to fail.
