# A correlated subquery ran its volatile filter twice

Status: fixed

Found by a comparison of row security with PostgreSQL, through a function that raises a notice.

Symptom: `SELECT (SELECT 1 WHERE nextval('s') + id > 0) FROM t` took two values for its first row.

Cause: The first use of a hash lookup runs the direct plan, which contains all filters. The filters that vary were applied again above it.

Fix: A lookup with a volatile filter builds its hash table at the first use. `volatile_evaluation.sql` compares the number of calls.
