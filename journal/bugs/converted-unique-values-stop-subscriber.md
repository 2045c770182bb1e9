# Shifted unique values with a USING conversion stop a subscriber

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent test of the fixes at 1cd4e56. Behind 13a8d40 the subscriber stops too, at the truncation.

Symptom: one transaction shifts the unique values of a referenced table, and runs `ALTER rank TYPE int USING rank * 100`. A subscriber that has run the same ALTER gets 23505.

Cause: `SubscriberConstraints` orders the net changes by the old values after a plain cast, not after the USING expression.

Fix: none yet. The transaction would have to keep that expression. Failed attempts: none.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
