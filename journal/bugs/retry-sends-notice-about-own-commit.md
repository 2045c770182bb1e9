# A retry sends a notice about its own commit before OD001

Status: fixed

Found by the review of [the fix for late roles](late-role-gets-other-tenants-outcome.md), which caused it. No release has it.

Symptom: a request runs a routine as its login, and sets its role afterwards. In the retry, that routine reads the committed booking and raises a notice, such as "sold out". The client receives it before OD001.

Cause: such a statement gets the error at its end, because it may still set a role. Its rows were held until then, but not its notices.

Fix: from its first use of a relation, the statement's notices are held. They are sent if its end lifts the refusal, and otherwise dropped.

Cost: those notices arrive at the statement's end. That concerns only attempts whose id has committed.

Test: `RequestOutcomeTest.retrySendsNoNoticeAboutItsEffects` and `lookupOfAnotherTenantSendsItsNotices`.
