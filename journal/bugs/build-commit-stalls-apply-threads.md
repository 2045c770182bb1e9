# The COMMIT of a migration ran a role's function on every apply thread, without a budget

Status: fixed

Found by: the independent test of access control at e16199f4.

Symptom: 9,000 rows were inserted just before the COMMIT of a new generated column, whose function looped 40,000 times for each. No site committed anything for
over 20 s.

Cause: each site computes at the commit the rows that it has not followed yet, and nothing bounded their number or cost. A time or backlog limit cannot decide,
because both differ between the sites.

Fix: from cluster version 6, COMMIT first orders a `BuildSeal` with an allowance of work for each byte of a row, twice the most that any site has seen. A later
row fails beyond it, and the state machine charges each later write with the allowances of its old and new row. The commit aborts if the sum exceeds about a
second of work. The origin seals again, up to ten times, while rows exceed the allowance or the charges are high, so those rows are computed in the background.
All builds of a transaction are sealed together.

Cost: two more commit latencies for a migration that is younger than 1 s. COMMIT gets 40001 after a burst of writes beyond the budget, which is about 190,000
updates of small rows for a simple index.

Test: `BuildLimitsTest`.
