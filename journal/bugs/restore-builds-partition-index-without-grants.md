# A restore omitted the index of a partition that an administrator owns

Status: fixed

Found by the independent test of the operator's tools. It was a cost of [running code as its author](partition-runs-code-as-another-owner.md), and no release has it.

Symptom: an index called a function whose quoted body names another schema. The restore got 42501 for the partition's index, and the partition then accepted duplicates.

Cause: the build runs as the parent's owner, whose `USAGE` on that schema a dump grants last.

Fix: if the caller has the privileges of both owners, the code still runs as the parent's owner, but also searches the schemas of the partition's owner. It may use only their enums and functions,
and none that is `SECURITY DEFINER` or is bound to such a function or to a relation. Any role can copy such code from the catalog, so it gains no access. These plans have a cache of their own.

Rejected: building as the partition's owner, or waiving `USAGE` altogether, would let the parent's owner call an administrator's hidden `SECURITY DEFINER` function.

Cost: a restore still gets 42501 if the index needs such a function or a table of that schema, or if the role without `USAGE` owns the partition too. PostgreSQL 15 fails in the last case as well. Create the index again after the restore.

Test: `UnrelatedOwnersDumpTest.restoreBuildsAnIndexBeforeTheParentsOwnerMayUseASchema`, `functionInASchemaWithoutUsageRunsAsTheParentsOwner` and `restoreGivesTheParentsOwnerNoDataOfASchemaWithoutUsage`.
