# A login missed a role's latest settings

Status: fixed

Found by the independent test of the core at 98b4f529. 13a8d40 has it too.

Symptom: a client commits `ALTER ROLE ... SET`, and logs in at another site within the link's delay. That session keeps the former default.

Cause: a login reads the site's catalog without the wait that precedes a read.

Fix: the first and the third design below, together. A change of a user is acknowledged once all sites and running replicas have applied it or lost their
leases. Only a session that logs in without a lease reads its defaults again, at its first statement under a lease.

Three designs had been rejected, each by itself:

- Applying the settings at the first statement would also apply those that were changed after the login, which PostgreSQL does not do.
- A wait at each login adds a commit latency to it, and seconds at a site that is cut off, which a multi-host client must skip quickly.
- Acknowledging role changes only after all sites have applied them does not cover a site without a lease, which accepts logins.

Cost: a change of a user waits for the periodic progress reports, which come every 100 ms from sites and every 200 ms from replicas.

Test: `RoleDefaultsTest`. It replaces an expected failure that demanded a barrier at login, which this design does not need.
