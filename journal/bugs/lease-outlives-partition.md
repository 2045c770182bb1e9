# A cut-off site serves unmarked reads during its lease

Status: open

Found by the independent test of the project's records at 13a8d40.

Symptom: for up to 1.5 s, a cut-off site does not mark its reads. With one working clock they still have the client's own commits, because those wait for the lease.
If both of its clocks stand still or run over 2% slow, a read can lack them.

Cause: local reads rely on a lease, and a lease relies on a clock.

Fix: none is possible. Take a site with a fresh lease. In one run a read arrives at once, and must be answered locally and unmarked. In another, the machine
is suspended with both clocks, the client commits elsewhere, and its read is the first event after the resumption. The majority had to acknowledge that commit, since the site
might have been dead. The site's memory, clocks and inputs are equal in both runs, so it gives the same answer. Only a round trip for each read tells them apart, and `ordo.read_mode = strict` makes one.

Failed attempts: none was built. Ending the lease at a peer's first later heartbeat leaves the reads before that heartbeat, and does nothing at a site that is cut off.

Cost: none.

Test: `VisibilityWaitTest.coversLeaseAfterSuspensionThatNoClockShows`, which is expected to fail.
