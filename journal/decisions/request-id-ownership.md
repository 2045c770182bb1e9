# Whose request id it is, and for how long

Since 0.4.0, [an id belongs to the transaction that sets it](request-id-scope.md).

**Which transaction.** The first statement used the id up, so pgjdbc's hidden type lookup committed it. "Any statement that may
write" was the first fix, and fails the same way for `SELECT nextval(...)`. "Only if a key was written" lets an UPDATE of no row
pass its id to an unrelated write. So DML always uses the id, and any other statement only if it wrote. Any error clears it,
because a sale that fails at Parse cannot be told from a read that does.

**Which user.** Ids were by user, so an administrator got `aborted` for an application's commit. One namespace for all would make
two tenants' `order-1` collide, and lose a sale to OD001. A resolution now covers the roles that the caller can act as, and bars
the id for all of them, since otherwise `aborted` would not be final.

**After the retention.** A forgotten commit looks like no commit.

| option | why not |
| --- | --- |
| Refuse every unknown id once anything has expired | Ends the function's use after two days |
| Keep a fingerprint forever | About 20 GB a day at 20,000 ids/s |
| Fold rows into a filter when they expire | Random reads on the apply thread |
| Set bits of a blocked Bloom filter at the commit | Chosen: one more prefetched row for each id, and at most 128 MiB |

A hit gives OD003, never a wrong answer. By calculation the filter is useless beyond a few hundred million ids, so a caller can
pass the request's age, which bypasses it. Ids that committed below cluster version 3 are not in it.

The age was first compared with the current retention, so an expired commit resolved as `aborted` once the retention had been
raised. Each generation now stores when the previous one began, and the age must lie within that span too.
