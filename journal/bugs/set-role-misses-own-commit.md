# SET ROLE missed the client's own commit

Status: fixed

Found by the independent test of the core at 98b4f529.

Symptom: SET ROLE gave 42704 or 42501 for a role or a grant that the client had just committed at another site, or that was acknowledged
before a `strict` transaction.

Cause: it read the site's catalog without the wait that precedes a read.

Fix: a SET that consults roles waits as a read does. At a site that may not answer reads, its failure is 57P03.

Failed attempts: none.

Cost: SET ROLE can wait for the client's attachment, and for a barrier in `strict` mode.

Test: `ReadFreshnessTest.strictSettingThatDependsOnRolesPassesABarrier` and `cutOffSiteDoesNotDenyThatARoleExists`.
