# A unique index of 0.1.0 on AT TIME ZONE 'MSK' accepted a duplicate

Status: fixed

Found by the review of the fix for queries on such an index.

Symptom: a time from 2011 to 2014 could be inserted a second time, and a deletion left its entry.

Cause: the old row's entry was computed with UTC+3, and the new one's with UTC+4.

Fix: before a write whose key converts a time before 2016 with MSK, `OutdatedEntries` corrects the whole index in the same
transaction. `ZoneDependence` also recognizes a zone from a column or in a function. Duplicates that 0.2.0 has accepted stay.

Cost: until such an index of an earlier release is created again at cluster version 4, queries use it only [if it is correct](upgrade-disables-index-on-zone-column.md), and each statement
that writes such a time scans the table and is not replayed.

Test: `EarlierDefinitionsTest`.
