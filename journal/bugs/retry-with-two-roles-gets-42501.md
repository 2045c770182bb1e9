# The retry of a transaction with two roles gets 42501 instead of OD001

Status: open

Found by an independent test of request ids. It is a cost of [telling tenants apart](request-result-shows-hidden-row.md), and release 0.4.0 answers OD001.

Symptom: a transaction writes as one role, and then commits as another. Its retry gets 42501, which says that the user has committed the id as another role. It does not commit twice, and the id resolves as `committed`.

Cause: the error is decided at the first use of a relation, before the retry can read its own effects. The attempt then has the first role, and the id belongs to the last.

Fix: none is possible at that point. If the first role is one that all tenants share, another tenant's request has sent the same statements so far. OD001 would tell it that its request has committed, and only 42501 is true of both.

Cost: none.

Test: `RequestOutcomeTest.retryWithTwoRolesLearnsOfTheCommit`, which is expected to fail.
