# A cut-off site answered `SHOW ordo.seqno` unmarked

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: the position lacked the client's own commit.

Cause: SHOW waited for the site, but never checked the result of the wait.

Fix: it is refused or marked like a read. `SHOW ALL` gives NULL for that setting at such a site.

Cost: none.

Test: `ReadFreshnessTest.cutOffSiteRefusesOrMarksItsSeqno`.
