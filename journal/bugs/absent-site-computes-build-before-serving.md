# A site that has missed a build serves nobody until it has computed it

Status: open

Found by: the independent test of the known issues at e16199f4.

Symptom: a site was paused during a `CREATE INDEX` and its COMMIT. After it resumed, it refused the sales of another table with 25006 for 22 s.

Cause: entries are applied in order, and the state after that commit includes the output of the build. The site computes it on the way, and holds no lease
meanwhile.

Fix: none. The site would have to publish later entries while one index or table is incomplete, and certify and replay against it, or else copy the files of the
output from a peer. Either needs a new protocol.

Test: `AbsentSiteBuildTest`, which is expected to fail.
