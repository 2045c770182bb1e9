# recover-majority at two survivors at once split them

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: both became the sequencer of one view and exited, and one later discarded the commits of the other.

Cause: a survivor forced its configuration without asking the others.

Fix: `RecoveryConsent` first asks each connected survivor, in the order of their ids, and each consents to one site for a configuration.

Cost: if that site fails, another can recover only after 30 s.

Test: `RecoveryConsentTest`.
