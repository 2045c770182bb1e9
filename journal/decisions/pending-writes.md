# The pending writes of a hot row

**Problem.** Early aborts need the first write in flight of each row that a client has received. Those writes were an immutable list, which each commit copied twice.
With 20,000 checkouts a second as statements on nine machines, a lagging site spent 0.69 cores of `engine-timer`, 0.5 of `decode` and 1.26 of garbage collection, mostly on those copies.
The list grew with the lag, so the site did not recover.

**Decision.** `PendingWrites` indexes them by the seqno of their snapshots, so that an addition or a removal takes logarithmic time. A prediction skips the outdated writes by a search,
and compares the arrivals of at most 16 snapshots. A plain queue was rejected without building, because each prediction would pass all outdated writes. The gain was not measured by itself.

## What a checkout still costs a site

One profile of `4703b7e6` for each style, on one of three sites of a shared machine, in µs a checkout. The steal was not recorded.

| | Function, 12,000/s | Statements, 8,000/s |
| --- | --- | --- |
| `apply` | 21 | 32 |
| Of that, certification | 3.8 | 10 |
| Of that, replay | 3.6 | 8 |
| `decode` | 9 | 14 |
| Of that, LZ4 in Java | 2.6 | 4 |
| `prefetch` | 7 | 12 |
| `protocol` and `log-writer` | 26 | 30 |
| `write-behind` and `flush` | 39 | 43 |

Stacks in the code of request ids held 3% of the function's samples, not counting the JIT compiler's. Each checkout had an id.
The next steps would be the store's native LZ4 for payloads, and certifying a key once for a commit instead of once for each step.
