# The key of a removed site stays valid

Status: open

Found by reading the project's records at e16199f4.

Symptom: a member follows a removed site that announces itself as the sequencer of a later view. That takes a modified program with the site's key.

Cause: certificates cannot be revoked, and a site cannot tell a removed site from one that was added again, and elected, in its own absence.

Fix: none. [Rotate the certificates](../../docs/reference/security.md#rotating-certificates) after a key has leaked. That holds for a replica's key
too, which can submit any write until its id is removed.

Failed attempts: none was built. Barring removed ids would forbid adding them again, and would not cover the old key of a replaced site. Ignoring
non-members while a majority works would hide a forced recovery from the lost sites.

Cost: none.

Test: `UndetectableFaultTest.ignoresRemovedSiteThatClaimsToBeTheSequencer`, which is expected to fail.
