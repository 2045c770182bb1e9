# An index of 0.1.0 on AT TIME ZONE 'MSK' missed rows

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: a query found no row with a time from 2011 to 2014.

Cause: 0.1.0 computed the entries with UTC+3, and MSK was UTC+4 in those years.

Fix: the catalog does not tell which release built an index, so queries use such an index only if it was created at cluster
version 4 (`Index.hasZoneHistory`).

Cost: [such an index of 0.2.0 is verified before its first use](upgrade-disables-index-on-zone-column.md). [Unique indexes and zones from a
column](unique-msk-index-accepts-duplicate.md) were fixed later.

Test: `EarlierDefinitionsTest`.
