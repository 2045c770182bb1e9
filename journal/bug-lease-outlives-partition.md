# A cut-off site serves unmarked reads during its lease

Status: open

Found by the independent test of the project's records at 13a8d40.

Symptom: For up to 1.5 s, a cut-off site does not mark its reads. If both of its clocks stand still or run over 2% slow, such
a read can lack the client's own commit.

Cause: Local reads rely on a lease, and a lease relies on a clock.

Fix: none. Without a clock or a message, a site cannot tell a suspension from no time passing. Only a round trip to a
majority for each read is independent of clocks, and `ordo.read_mode = strict` does that.

Failed attempts: none.

Cost: none.

Test: `VisibilityWaitTest.coversLeaseAfterSuspensionThatNoClockShows`, which is expected to fail.
