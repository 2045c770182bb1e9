# BETWEEN, IN, OFFSET, DISTINCT and MATERIALIZED evaluated other rows

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: side effects differed from PostgreSQL's, and an outer condition could fail on rows that a MATERIALIZED query
excludes.

Cause: the operand of BETWEEN and IN was shared, the select list ran above OFFSET, DISTINCT stopped at a limit, and
MATERIALIZED was ignored.

Fix: each follows PostgreSQL.

Cost: `random() BETWEEN 0.4 AND 0.6` draws two numbers, and conditions do not reach the indexes inside a MATERIALIZED query.
Below cluster version 4, such a statement is not replayed. An unused column
whose subquery reads a MATERIALIZED query is now evaluated, and can raise its error.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
