# The key of a removed site or replica stayed valid

Status: fixed

Found by reading the project's records at e16199f4.

Symptom: a member followed a removed site that announced itself as the sequencer of a later view. A replica followed a removed site or replica that its settings named, and
sent it its updates. A removed replica that stopped reading could submit for 30 s more. Each takes a modified program with the removed key.

Cause: a site could not tell a removed site from one that was added, and elected, in its own absence.

Fix: the certificate tells them apart. `KeyRevocation` records when the applied configuration was current under a lease, and a site outside it needs a certificate that was issued later.
`RemovedSites` also drops a site whose removal it has seen, while it follows a working majority. A member with a later log can confirm either. A removed site still gets
heartbeats, from which it learns of its removal. A replica applies the same test to its upstreams and donors, and refuses a replica that its rows show as removed.

Failed attempts: a replica at first refused the sites that a forced recovery had dropped, and so never followed a second recovery at one of them, which
`SiteFaultTest.replicaKeepsItsRowsIfTwoRecoveriesHaveTheSameView` showed. It now trusts all sites until the next change of the members. Barring removed ids would forbid adding them again. Ignoring all non-members beside a working majority, or all keys older than the last
applied entry, would hide the cluster from a reverted former only voter.

Cost: a file and a thread. A returning site waits if the only sites that it reaches were added in its absence with old keys. A forced recovery at a site that the majority has
removed no longer stops that majority. [A member's key](members-key-is-trusted-fully.md) is still trusted.

Test: `RemovedSiteTest`, `KeyRevocationTest`, `FeedTest.stopsTakingThePayloadsOfARemovedReplica`.
