# Without a majority, a backup needs an option, and a scheduled one fails

Status: open

Found by a review of the known issues at da82c549.

Symptom: `ordo backup` is refused at a cut-off site. It works with `--stale`, or with `--config` once the site is stopped.

Cause: a backup holds every commit that was acknowledged before it began, and only a majority can show that a site has them.

Fix: none.

Failed attempts: none was built. A stale backup in its place would silently lack the commits of a majority that runs elsewhere. A schedule of those would also expire the complete backups, and end the warning of `backup.max_age`.

Cost: none.

Test: `AdministrationTest.backupNeedsNoOptionWithoutAMajority` is expected to fail.
