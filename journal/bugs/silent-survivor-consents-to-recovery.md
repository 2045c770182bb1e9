# A silent survivor counts as consenting to a forced recovery

Status: fixed

Found by reading the fix for concurrent recoveries.

Symptom: two survivors that did not answer each other within 3 s, or had no direct link, could both force a configuration.

Cause: `RecoveryConsent` took any failure of its request for an earlier release.

Fix: no answer is a refusal. Only a survivor whose heartbeats are those of 0.2.0 or earlier is not asked, because it does not know the request.

Failed attempts: none.

Cost: the command needs a direct link to each connected survivor. Its error names the site to stop otherwise.

Test: `RecoveryConsentTest.silentSurvivorDoesNotConsent`; `ForcedRecoveryTest.needsNoConsentOfEarlierRelease` checks the exception.
