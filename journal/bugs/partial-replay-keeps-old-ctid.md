# After a partial replay, `ctid` named another row

Status: fixed

Found by the independent code review at e16199f4.

Symptom: an inserted row's key derived from a hot counter, and its stored `RETURNING ctid` named another buyer's ticket.

Cause: a key is a plain array, whose reading adds no guard to the trace. The patch moved the row, and left the copies of its old key.

Fix: a modification guards each key that it leaves in a slot that the plan reads. The origin records the trace, so no gate is needed.

Cost: such a statement is replayed in full if its key changes.

Test: `RowKeyReplayTest`.
