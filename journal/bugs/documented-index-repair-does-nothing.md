# The changelog's index repair did nothing

Status: fixed

Found by the independent attack on the SQL fixes at d4e686d.

Symptom: `ALTER id TYPE numeric USING id` left outdated index entries. No release had the bug.

Cause: [an earlier fix](django-widening-rewrites-table.md) skipped that rewrite too.

Fix: USING with an unchanged type rewrites the table.

Cost: none.

Test: `WideningMigrationTest.usingWithoutANewTypeRebuildsTheTable`.
