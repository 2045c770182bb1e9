# A relative update aborts if it calls a function outside the replayable subset

Status: open; fixed for `to_char` from cluster version 6

Found by the comparison of the promises with the reference at e16199f4.

Symptom: `UPDATE ... SET sold = sold + 1` gets 40001 beside another update of its row if its transaction also calls a function such as `regexp_replace`.

Cause: only listed functions run on the apply threads, because each needs a bound on its cost, and results that are equal on every JDK.

Fix: `to_char` is in [the subset](../decisions/replayable-subset.md), for a template of up to 100 Latin characters, each of which is charged. Other currency symbols than theirs and the euro
depend on the JDK's version of Unicode. The tests that used `to_char` to prevent a replay now wrap it in `initcap`.

Left: each further function needs its own bound. Those with side effects, such as `set_config`, can never be listed.

Failed attempts: none.

Cost: a conflicting transaction with `to_char` takes a full replay on the apply threads instead of an abort.

Test: `ConflictScopeTest.relativeUpdateWithToCharIsReplayed` and `replayFormatsTheCurrentValue`. `relativeUpdateWithUnreplayableFunctionAborts` is expected to fail.
