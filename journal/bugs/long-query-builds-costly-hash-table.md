# A long query builds a hash table that does not pay

Status: open

Found by [the measurements of TPC-H](../decisions/statistics.md).

Symptom: queries 21 and 22 take up to ten times as long as with their first plans. The results are correct. The test's join reads 1,900,088 rows instead of 720,046.

Cause: lookups change to a hash table after a fraction of its estimated cost. That estimate omits the subqueries in its filter, which run for every row of the table instead of the joined ones.

Failed attempts: a limit of 300,000 rows for the early change did not help query 21. Planning no deferred hash table with such a filter is untested.

Test: `ReplannedQueryTest.hashTableWithACostlyFilterReadsNoMoreRowsThanTheFirstPlan` is expected to fail.
