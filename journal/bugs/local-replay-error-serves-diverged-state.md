# A site served its diverged state after an internal error in replay

Status: fixed

Found by the independent review of the records at 13a8d40, and shown with a row that one site cannot decode.

Symptom: until the digests stopped the site, its reads lacked an acknowledged commit, and it acknowledged a commit that the others
aborted.

Cause: such an error aborts the transaction locally, because stopping would let one bug halt all sites.

Fix: `StateConfirmation` withholds reads, outcomes and the change stream from that entry on, until a majority of the voters has
reported an equal digest. If the digests differ, clients get 57P03 or 40003. A restart within that time forgets the error.

Cost: an error that all sites share delays their answers by up to two lease renewals.

Test: `StateConfirmationTest`, which also shows that such an error in a predicate read or a new constraint stops no site.
