# A slot that was created again after recover-majority skipped commits

Status: fixed

Found by: a review of the fix for [the same loss on an existing slot](recover-majority-skips-new-commits.md).

Symptom: below cluster version 4, a consumer passed its old position to a new slot, and missed that slot's first commits without an error.

Cause: at those versions positions cannot jump, so new commits take the positions of the lost ones.

Fix: such a slot is created with a marked owner token. Until its first stream, a start or an advance at any position but its own gets 55000.
The finalization then skips the positions that the forced view could not.

Cost: until the finalization, a recovered cluster's new slots must first be streamed from their own position. Creating a slot takes one more
round of the order. A site of 0.2.0 makes no such check.

Test: `ForcedViewSlotTest.slotThatIsCreatedAgainRefusesAPositionOfTheLostCommits` and
`finalizationSkipsThePositionsThatAnEarlierForcedViewHasNot`.
