# Undone escrow writes made a commit exceed the payload limit

Status: fixed

Found by the independent test of the core at 13a8d40.

**Symptom.** An ordinary role's transaction ended its site's process, or through a replica those of several sites.

**Cause.** Escrow changes were kept after an exception handler had undone them, and nothing bounded a message before the broadcast
threw.

**Fix.** A statement whose invocation exceeds 512 KiB is only certified. `Submitter` rejects any message that cannot fit a
payload, and `Feed` such a payload of a replica.

**Failed attempts.** None.

**Cost.** None.

**Test.** `OversizedCommitTest`.
