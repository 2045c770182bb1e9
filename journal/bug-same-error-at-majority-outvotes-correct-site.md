# The same error at a majority outvotes the correct site

Status: open

Found by the independent test of the project's records at 13a8d40.

Symptom: `ordo verify` replaces the correct store if a majority has the same wrong row.

Cause: It compares the sites with each other.

Fix: none. A checksum that each write maintains would let a site judge its own disk, but not an error in computing the row,
which is the likely cause of equal errors. The outvoted rows stay in `data/discarded`.

Failed attempts: none.

Cost: none.

Test: `AdministrationTest.verifyFindsTheSameWrongRowAtMajority`, which is expected to fail.
