# A torn sector loses a commit

Status: fixed

Found by the independent test of suspected faults at 13a8d40.

Symptom: After a power loss garbled the last written sector at one site, a majority resumed without a sale. The other holder
dropped it silently.

Cause: Each append rewrote the sector of the last synced record. The sync mark trails by one sync, so damage there looked
like the end of the log.

Fix: The last record of each sync is padded to 4 KiB; 0.2.0 ignores the padding. An end mark follows it, so an invalid tail
is recognized, and such a site waits 60 s for absent voters. A torn header is harmless if the end mark is intact.
`DroppedEntries` keeps and logs a replaced tail of an earlier run, and `OrderState.mayExtend` exposes lost commits behind
trimmed logs. What remains: media damage to the last synced records, with a power loss and the other holders absent for over
60 s. Telling that from a torn write takes a second sync for each commit, and a wait without a limit would let a plain power
loss stop a majority.

Failed attempts: The comparison with a checkpoint first found nothing, because the site's own readmission had reset its
counter. It now asks for that only once the sequencer's log reaches its own.

Cost: Each sync takes at least 4 KiB of `log.retention`, so an absent site of a quiet cluster needs a state transfer sooner.
The 60 s wait also follows a harmless torn write.

Test: `TornPageTest`, `AbsentVoterScenarioTest`, and `SiteFaultTest.keepsEntriesOfEarlierRunThatTheOrderReplaces`.
