# lastval went back after a replay

Status: fixed

Found by the independent test of clients at 13a8d40.

**Symptom.** `lastval()` returned an earlier sequence's value.

**Cause.** The draws of statements that cannot be replayed were not recorded, and those of undone steps kept their old step
indexes.

**Fix.** `SequenceDraws` keeps the last draw from each sequence in every step.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ChangedSequenceTest`.
