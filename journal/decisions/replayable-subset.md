# The replayable subset

All times are from a shared machine whose 32 cores were busy, so they are high and noisy.

## Problem

Replay ran all of SQL and its libraries on every apply thread, on rows that the origin never saw. One UPDATE with
`~* '^[a-zÀ-ỹ ]+$'` hung all sites for good: RE2/J's case folding mixes its own tables with the JDK's, and an exhaustive
test showed that it never returns for U+1C80 to U+1C88. `(?i)` between repetitions evaded the size limit, recursion
overflowed the stack, and several functions were not charged by their cost.

## Options

| Option | Verdict |
| --- | --- |
| Patch each hole | The regex holes were patched, since SELECT reaches them too. But every new function would be a new hole |
| A timeout | Sites would decide differently |
| Refuse any plan that mentions an unlisted function | One `to_char` in an error message would cost a stored function its replay |
| List overloads and operators, and check each call when it is reached | Chosen. Replay has plans of its own, in which unlisted calls are not folded |

Costs are estimated nanoseconds. Whether a plan is cached differs between sites, so planning is charged at a plan's first
use in each entry. Charging it for each transaction would have let 50 calls of one function exhaust an entry.

The JDK's Unicode tables are kept out by limiting `lower`, `upper` and ILIKE to scripts whose case pairs are complete. The
time zone rules ship in the release, and a test pins their hash.

## What the generated search found

`ReplayCostSearch` runs 876 loop bodies at 9 combinations of value size and integer. Its first version, with only positive
integers and one size for all arguments, found little. Most of these came from adding specific bodies, so more may remain.

| Statement | Before | Fix |
| --- | --- | --- |
| `round(x, -100000)` | 11 s | A cost by the square of the scale |
| `'1e131000'::json ->> 0` | 5.9 s | The type of a json value is read from its first character |
| A JSON number of 100,000 digits | 246 ms | A subquadratic parser: 42 ms |
| Float to numeric, and text to interval | 186 ms before JIT compilation | A higher cost |
| Assignment to a jsonb variable's subscript | 128 ms, 178 MB | Not replayed |
| NATURAL JOIN of 500 columns | 114 ms | Planner steps for the name comparisons |

The worst of the 7,884 runs is now 64 ms of CPU, after a pass of warm-up. The store was in memory: the 0.1 ms for a row
outside the read set is an assumption about the disk. In a profile of `ApplyBenchmark storm`, the planning ledger is about
2.5% of the apply thread. One pair of runs gave 5.5 to 7.2 µs a transaction before and 7.5 µs after, with other changes
and a profiler in the second.

## Later additions

A checkout written as one statement with `WITH`, which numbered its lines with `row_number()`, failed 95% of the time at 2,100 a second on three sites. Without that call none failed.
The ranking functions hold no rows and compare only values that were charged when they were evaluated, so they were admitted at cluster version 5. So was `encode`, without which
`gen_random_bytes` cannot make a ticket's code. `to_char` followed at cluster version 6, for checkouts that format an order number.

## Upgrades

Keeping the old semantics beside the new made first execution and replay disagree. Instead, a log that 601185d recorded
(2,711 replays, from the listed built-in overloads and casts) pins outcomes and digests. At cluster version 2 the new costs are
not enforced, because the old sites ignore them, and a denial stops the site, because they may have committed.

Three sites with 24 clients on one row kept equal rows and all 43,067 acknowledged sales through an upgrade of one site, its
rollback and a rolling upgrade. So did 3,848 sales when all sites were killed and started with the new release.

The rise from version 2 to 3 stays automatic. Waiting for an operator would prolong the time in which a denial stops sites.
Later versions wait for `ordo_finalize_upgrade()`.

An internal error in replay still aborts the transaction locally, since stopping would let one bug halt all sites. The
client now gets 40003, because the other sites may have committed.
