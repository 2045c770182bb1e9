# The first seconds after a site starts

## Problem

The target is a p99 of at most 300 ms in the first 10 s after a site starts serving. A cold JVM interprets and profiles
the statement path while its optimizing compiler takes one to two cores for over 20 s.

## Tried: a warm-up before the SQL port opens

Commit `cf3d3df` has it, as `startup.warm_up`. While the site recovered, three JDBC clients ran generic reads, updates and
inserts against a temporary database in the same process.

Nine virtual machines of 4 cores, each with a load generator that was cold too. `peak` at 6,000 updates/s and 27,000
reads/s, at full rate from the first instant, for 10 s:

| sites | update p50, ms | update p99, ms |
| --- | --- | --- |
| just restarted | 219, 202 | 1,661, 1,944 |
| just restarted, 5 s of warm-up | 167, 174 | 1,694, 1,073 |
| already under load before (the generator's own cold start) | 136 | 376 |

In 5 s the warm-up ran only 11,000 to 15,000 statements, far too few to finish compiling. In a rolling restart under load
it competed with the catch-up: one site ran 994 statements in 8 s. Sites with and without it took the same 3 to 5 s to
bring their p99 under 300 ms, from about 1.8 s. That figure includes the requests that queued while the clients
reconnected.

It was removed: it delays every start, and does not reach the target. **The target is missed.** Not tried: a warm-up of
30 s or more, and JDK 25's ahead-of-time method profiles. Until then, send a restarted site its load gradually.

## Kept: a pre-touched heap

On virtual machines, growing the heap under load stalled every thread on page faults, until the site collapsed. A site
whose heap is 4 GB or more now touches 4 GB at its start, and its collector aims to stay within that.
