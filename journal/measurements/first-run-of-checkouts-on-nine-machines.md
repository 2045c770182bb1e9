# The first run of checkouts on nine machines

This answers [the question](checkouts-on-nine-machines.md) for `4703b7e6`, on nine machines of 8 cores at scale 3. Each load ran for 10 to 20 s under a profiler, once, except the peak.
Steal was 0.1 to 1.9 cores, and site 9's machine was 1.5 times slower. The virtual network took about 0.7 cores of each machine, and its generator 1.2 at the peak and 2.1 at three times the peak.
Every check passed and all nine digests matched. The suspected miscompilation did not recur.

| Load | Result |
| --- | --- |
| 1,000 updates/s | p50 136 ms at the farthest site, where the network takes 124 |
| The peak, three runs | Update p99 163, 792 and 172 ms; read p99 20, 2,716 and 705 ms |
| Three times the peak | 60% of reads and 20% of updates fail |
| 10,000 checkouts/s with reads | p99 234 ms; reads fail at site 9 |
| 20,000 checkouts/s with reads | p99 210 to 336 ms at seven sites; sites 7 (steal 1.7) and 9 collapse |
| The same without reads | p99 134 to 198 ms at seven sites; the other two do not recover |
| 20,000/s as statements, with reads | 8,357 commits/s |
| 40,000/s without reads | 22,391 commits/s |
| `opening` | 74% of updates and 94% of reads fail |

## What the profiles show

- `RowIntents` copied a row's list of pending writes at each change, which took 2.5 cores of a lagging site. `ff408d97` fixes that; the runs were not repeated.
- Every site pays about 120 µs for a checkout: write-behind 29, compaction 25 to 30, apply 20, flush 19, protocol 14. Its origin pays 420 µs, and over 1 ms for statements.
- A lagging site pays more for each update, so it stays behind. Its overlay grows from 10 to 400 MB, and collections run back to back in a working heap of 2.1 GB.
- In `opening`, the scans of `SKIP LOCKED` take 60% of the client threads, partly for a second scan in `recordRangeExcept`. Those sessions stay on `client-io`, and starve the reads.
- Admission is unfair. At 40,000/s, four sites accepted every checkout, and three refused 80 to 94%.
- A commit takes 12 ms more than the network even at a light load. The suspects are the intervals of batches and seqno assignments, which appear to be at their maximum.
- Two needless view changes occurred under overload, and none in 100 s of the peak. Lagging sites changed between `active` and `catching_up` 34 times.
