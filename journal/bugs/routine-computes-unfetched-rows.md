# A routine caused the side effects of rows that it never fetched

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: OPEN, a FOR loop that exits, SELECT INTO and a SQL function of one result ran their query's functions for all rows.

Cause: a query that may write ran to its end, because its snapshot could not outlast another statement.

Fix: `IncrementalQuery` computes rows on demand, and `OpenSnapshots` hides the routine's later writes from it. A loop in a
function prefetches 10 and then 50 rows, as in PostgreSQL.

Cost: overwritten values stay in memory while the query is open. Fetching after TRUNCATE or a rewrite of its table raises
55006. Below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
