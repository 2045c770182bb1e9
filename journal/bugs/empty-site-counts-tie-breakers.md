# An empty site counted tie breakers before the finalization

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: none was observed. While it copied the rows of a cluster at version 5, a site took half of the voters for a quorum during a takeover, and could report entries as stable on that basis.
That is unsafe beside a sequencer of 0.4.0, which accepts the removal of a third voter meanwhile.

Cause: an empty or quarantined store has the cluster version of a new cluster.

Fix: a site enables tie breakers only once it has rows.

Failed attempts: none.

Cost: none. A site without rows learns what is stable from the others.

Test: `TieBreakerTest`.
