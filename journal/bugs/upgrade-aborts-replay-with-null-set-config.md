# An upgraded site aborted a replay that passed NULL to `set_config`

Status: fixed

Found by the independent test of upgrades, before any release had the bug.

Symptom: a commit that a site of 13a8d40 had acknowledged was lost at upgraded sites.

Cause: [the fix of `set_config`](set-config-null-keeps-request-id.md) assumed that it is never replayed. But cluster version 3
skips a call with a null argument before it denies the replay.

Fix: replays below cluster version 4 bind the strict definition. A review of the related changes found one more difference, also
removed: a unique violation evaluated its index's predicate again, which adds to a replay's cost.

Cost: until the upgrade is finalized, a statement that mentions `set_config` is not replayed.

Test: `SetConfigReplayTest`.
