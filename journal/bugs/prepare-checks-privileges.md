# PREPARE and Parse checked table privileges

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: a role could not prepare a statement that it may not execute. PostgreSQL checks at execution.

Cause: the planner checks privileges, and preparing plans.

Fix: after 42501, the statement is described with only its schemas checked. That plan is discarded, so each execution plans with
all checks.

Cost: a denied statement is planned up to three times.

Test: `PreparedPrivilegesTest`.
