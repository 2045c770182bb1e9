# A partition with an unrelated owner made each dump fail, and a restore omit its indexes

Status: open for an index on a function of a third role

Found by the independent test of the operator's tools. It is a cost of [running code as its author](partition-runs-code-as-another-owner.md), and release 0.4.0 does not have it.

Symptom: after `ALTER TABLE parent OWNER TO`, `pg_dump` got 42501 if the table had a generated column, and a partition its own code. A restore got 42501 for each partition's index on a user-defined function, and then accepted duplicates.

Cause: the dump's check of generated values counted the authors of code that it does not run. A dump creates a partition's index before it attaches that, so both owners count as its authors.

Fix: if no role suits all authors, the check runs as the owner of the root, who has chosen the expressions. An administrator's restore builds the index as an owner whose privileges the owners of its functions have.

Rejected: building it as the partition's owner, as PostgreSQL 15 does, would run any function of the parent's owner with those privileges.

Still open: if a third role owns the function, or each owner one, no such role exists. Give the partition its parent's owner, and create the index again.

Cost: in such a restore, one owner's function can run as that owner with arguments that the other has chosen, as [that of a restored trigger](restored-trigger-has-no-author.md) can.

Test: `UnrelatedOwnersDumpTest`. `restoreBuildsAnIndexOnAFunctionOfAThirdRole` is expected to fail.
