# A site with slow fsyncs lost its lease when the sequencer gave its vote to a standby

Status: fixed

Found by the independent test of the core at da82c549.

Symptom: a site with fsyncs of 0.6 s was `catching_up` for 2.7 s during a takeover in another region, and its clients got 40003, 25006 or 57P03.

Cause: the apply thread waited at each `Configuration` until the site's own log held it, because the record of the last run must not be ahead of the log.
[An earlier fix](takeover-stalls-site-with-slow-disk.md) had moved only the writes of such records off that thread. A takeover has three configurations, and a view change adds the fsyncs of the vote.

Fix: the steps of a takeover are applied once a majority has synced them, like commits. `MembershipRecorder` waits for the log on its own thread.
Acks and votes still wait for the site's own disk, and the store still writes nothing that the log lacks.

Cost: none measured. Removing a site still waits for each site's own disk, as [documented](../../docs/internals/broadcast.md#a-slow-disk).

Test: `ApplyPipelineTest.appliesTheStepsOfATakeoverBeyondTheLog` and `MembershipRecorderTest.writesOnlyWhatTheLogHolds`.
