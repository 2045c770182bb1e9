# A site that has missed a build serves nobody until it has computed it

Status: open

Found by: the independent test of the known issues at e16199f4.

Symptom: a site was paused during a `CREATE INDEX` and its COMMIT. After it resumed, it refused the sales of another table with 25006 for 22 s.

Cause: entries are applied in order, and the state after that commit includes the output of the build. The site computes it on the way, and holds no lease
meanwhile.

Fix: none. The site would have to publish later entries while one index or table is incomplete, and certify and replay against it, or else copy the files of the
output from a peer. Either needs a new protocol.

Failed attempts: none was built. The first way needs all of these:

- The state digest covers the output. It would have to leave that out, from a new cluster version, or the site could compare no later digest.
- A later commit that reads or writes the incomplete object must still wait, since its outcome depends on the output. So that way helps only while no site uses the object.
- Queries, checkpoints, backups and verifications must refuse or await the object, and a restart must find the unfinished build.

The second way is a state transfer that starts because of a build. It needs a rule for when a copy is faster than the computation, and the site still serves nobody while it copies.

Test: `AbsentSiteBuildTest`, which is expected to fail.
