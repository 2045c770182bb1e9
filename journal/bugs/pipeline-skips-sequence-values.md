# A pipeline skipped sequence values

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: a pipeline without a failure drew 1, 3, 4, 6 instead of 1 to 4.

Cause: a statement ran ahead of its turn, could not be chained, and was discarded with the values that it had drawn.

Fix: those values return to the site's block. If another session has drawn since, they stay a gap, so that no session's values descend.

Failed attempts: none.

Cost: none.

Test: `PipelinedSequenceTest`.
