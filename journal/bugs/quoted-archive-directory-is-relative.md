# A quoted path in ordo.conf was taken as a relative one

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: with `archive.directory = '/mnt/archive'`, the archive was on the site's own disk.

Cause: the quotes counted as part of the path.

Fix: a path that starts with a quote is refused. Removing the quotes would silently move an existing directory.

Cost: a site that has run with such a path starts only once it is corrected.

Test: `SiteConfigurationTest.namesWrongKeyOrValue`.
