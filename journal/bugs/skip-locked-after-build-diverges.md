# SKIP LOCKED on a table that its transaction had built locked other rows at each site

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a block rewrote a table, or ran `CREATE TABLE AS`, and then selected from it `FOR UPDATE SKIP LOCKED`. After a restart of some sites, or beside inserts into
any table, the sites granted different rows. One site acknowledged commits that the majority refused, so they were lost.

Cause: the rows of a build's output are not in the committed state, so they compared as changed, and the hint `mayHaveChanged` alone decided whether they were compared.
Its false positives differ between sites. The digest did not cover locks, so the difference showed only at a later commit.

Fix:
- `CandidateChooser` reads each row, and uses no hint. A key of a table that no commit has created counts as unchanged, which is what 0.4.0 decided with an exact hint.
- The origin offers no such key, so a site of 0.4.0 in a mixed cluster meets none.
- From cluster version 6, the digest covers every change of the stored locks.
- `Certifier` keeps its hint, which is sound only for a read that the snapshot has answered. Only builds add other rows to a transaction's view. One such read could still
  reach a commit: a scan that ended after the rollback of its build. Sessions close their cursors first, so only a test could show it. The origin now drops it.
- The sites of the simulation and of `VirtualCluster` have exact, always true and partly false hints, and `SiteAgreement` compares every outcome.

The other uses of the hint, in `RecordingReader` and `ChangeCapture`, skip only a read whose result is known. Staged chunks and a site's own copy of a build were read, and no difference was found.

Failed attempts: none. The fault simulation cannot run a build, since its clients cannot block, so the random test with builds runs on `VirtualCluster`.

Cost: the apply thread reads each candidate that it examines, possibly from the disk. A site of 0.4.0 that has already diverged stays so.

Test: `LockAgreementTest`. On e16199f4, five of the twelve seeds of `randomTransactionsHaveTheSameOutcomesAtAllSites` find the divergence.
