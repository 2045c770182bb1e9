# A rolled-back site skips the wait for absent voters

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: A site on an old image resumed at once beside a cut-off peer. A commit was lost although its holder returned after 4
s.

Cause: Any peer's uptime counted towards the wait.

Fix: `AbsentVoterWait` credits a peer's time only if that peer is itself waiting, and both logs show that the sites stopped
together.

Failed attempts: none.

Cost: A restart of a machine that the majority needs, while a voter is down, stops commits for 10 s more.

Test: `AbsentVoterScenarioTest.waitsBesidePeerThatWasCutOffForLong`.
