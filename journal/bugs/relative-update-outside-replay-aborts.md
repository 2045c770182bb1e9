# A relative update aborts if it calls a function outside the replayable subset

Status: open

Found by the comparison of the promises with the reference at e16199f4.

Symptom: `UPDATE ... SET sold = sold + 1` gets 40001 beside another update of its row if its transaction also calls a function such as `to_char`.

Cause: only listed functions run on the apply threads, because each needs a bound on its cost, and results that are equal on every JDK.

Not yet tried: adding the common functions to [the subset](../decisions/replayable-subset.md), each with such a bound.

Test: `ConflictScopeTest.relativeUpdateWithUnreplayableFunctionAborts` is expected to fail.
