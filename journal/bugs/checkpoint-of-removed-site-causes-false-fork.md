# A removed site's checkpoint causes a false fork

Status: fixed

Found by the independent test of the fixes to the core at 7e03234.

Symptom: A wiped site copied an old checkpoint in which it was the only voter, and then reported lost commits.

Cause: `ForkDetector` took that state for an old disk image.

Fix: A suspect site whose log names none of its own runs does not count as an only voter.

Failed attempts: none.

Cost: none.

Test: `ForkScenarioTest.catchesUpFromCopiedCheckpointInWhichItIsOnlyVoter`.
