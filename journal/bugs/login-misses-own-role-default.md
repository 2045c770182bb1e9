# A login misses a role's latest settings

Status: open

Found by the independent test of the core at 98b4f529. 13a8d40 has it too.

Symptom: a client commits `ALTER ROLE ... SET`, and logs in at another site within the link's delay. That session keeps the former default.

Cause: a login reads the site's catalog without the wait that precedes a read.

Fix: none.

Failed attempts: none was built. Three designs were rejected:

- Applying the settings at the first statement would also apply those that were changed after the login, which PostgreSQL does not do.
- A wait at each login adds a commit latency to it, and seconds at a site that is cut off, which a multi-host client must skip quickly.
- Acknowledging role changes only after all sites have applied them does not cover a site without a lease, which accepts logins.

Cost: none.

Test: `ReadFreshnessTest.strictLoginPassesABarrierBeforeItReadsTheRolesSettings`, which is expected to fail.
