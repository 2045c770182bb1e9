# The key of a current site or replica is trusted fully

Status: open

Found by reading the project's records at e16199f4.

Symptom: a modified program with a member's key can act as the sequencer without votes, or submit any write. So can one with the earlier key of a replaced site.

Cause: the protocol tolerates crashes, and no member that lies. A replica checks its clients' passwords and privileges itself. The configuration names ids, and no keys.

Fix: none. [Rotate the certificates](../../docs/reference/security.md#rotating-certificates) after a key has leaked.

Failed attempts: none was built. It needs signed votes and acks, and a check of each write's privileges at every site.

Test: `RemovedSiteTest.ignoresMemberThatClaimsToBeTheSequencerWithoutVotes`, which is expected to fail.
