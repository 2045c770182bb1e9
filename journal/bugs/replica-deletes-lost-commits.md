# A replica deletes the last copy of commits that a forced recovery has lost

Status: fixed

Found by the independent test of the core at 36ccae7.

Symptom: a replica that was stopped during `recover-majority`, and started after the survivor's log was trimmed, replaced its store and kept nothing in `data/discarded`.

Cause: only the entries of the feed revealed a fork. A checkpoint was not compared with the store.

Fix: before anything can delete the store, a checkpoint of another generation of views quarantines it.

Failed attempts: none. Cost: such a replica also keeps a store that was merely behind, until an operator deletes it.

Test: `SiteFaultTest.replicaKeepsItsRowsIfTheForcedViewIsTrimmed`.
