# The wait for absent voters ends beside a connected holder

Status: fixed

Found by the independent test of the core at 784a217.

Symptom: of five sites, one on a reverted image and two that lagged elected a sequencer while they were still copying the log of an intact holder. 1,077 of 1,200 acknowledged
rows were lost. In other runs, the cluster never resumed.

Cause: `AbsentVoterWait` counted a connected peer with a later log as absent, so the time limit applied.

Fix: a site does not resume before its log reaches that of each peer, unless that peer cannot hear it, or has been silent for the whole wait.

Failed attempts: none.

Cost: a lagging site that the majority needs votes only after its copy. It could not ack before that anyway.

Test: `AbsentVoterScenarioTest.waitsUntilItHasCopiedLogOfConnectedHolder`.
