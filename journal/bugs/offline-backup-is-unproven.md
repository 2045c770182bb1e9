# An offline backup lacked acknowledged commits, or had an aborted transaction

Status: fixed

Found by the independent test of suspected bugs at e16199f4.

Symptom: after a kill beside a slow disk, `ordo backup --config` succeeded without 32 of the 47 sales that this site had acknowledged. At a cut-off
sequencer it included a transaction that the cluster had aborted.

Cause: it applied the log through its last commit. But a site answers before its own log has an entry, and logs an entry before the order has it.

Fix: `CommittedPrefix` finds the entries that are provably stable: by later entries, by what the site has applied, or because it is the only voter.
Only those are applied. The command fails if the log lacks the last applied entry, if a reboot has lost the record of that entry, or if a crash has
left a transaction undecided. `--stale` then takes the proven entries, and no longer the stored rows alone.

Failed attempts: none.

Cost: after most crashes under load, and after each power loss of one of several voters, the operator must pass `--stale`. That backup omits undecided
transactions, which `recover-majority` keeps.

Test: `OfflineBackupTest`.
