# A unique index of 0.1.0 on AT TIME ZONE 'MSK' accepts a duplicate

Status: open

Found by the review of the fix for queries on such an index.

Symptom: a time from 2011 to 2014 can be inserted a second time.

Cause: the old row's entry was computed with UTC+3, and the new one's with UTC+4.

Fix: none, since an upgrade rebuilds no index. Create the index again.

Cost: none.

Test: `EarlierDefinitionsTest.uniqueIndexOnMskRefusesDuplicates`, expected to fail.
