# A volatile set-returning call ran for rows beyond the limit

Status: fixed

Found by a comparison with PostgreSQL at 784a217.

Symptom: `SELECT run_job(id) FROM jobs ORDER BY priority LIMIT 1` ran every job.

Cause: sets were expanded below the sort.

Fix: a volatile call that no sort key reads runs above it.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
