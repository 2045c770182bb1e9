# A replica without its store dialed only the sites of its settings

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: after those sites had been removed, a replica with a damaged store never found a donor.

Cause: it knew the current sites only from its store.

Fix: `MembersFile` keeps them beside the store.

Failed attempts: none.

Cost: one small write at each change of the sites.

Test: `ReplicaDiskFaultTest.copiesFromSiteThatItsSettingsLack`.
