# A baseline for `checkout` and `opening`

This compares 0.3.0 (`ad6e011f`) with `44d33212`, which takes [row locks](../decisions/row-locks.md) by default. With them, no payment lacked its confirmation, and the
escrow sale and `first-free` kept their offered rates. **A transaction that locks a row takes twice as long.** Neither build carries `opening` within the benchmark's 0.1% of failures.

## Method

```sh
git worktree add ../old ad6e011f
script=$PWD/bench/scripts/measure-local-cluster.sh
for run in 1 2 3; do (cd ../old && "$script" sales); "$script" sales; done
```

Nine sites with the default settings and delays, and the new build's generator, shared one otherwise idle virtual machine of 32 cores (AMD EPYC). Each run starts a new cluster, and loads
`--scale 0.1`, 50,000 customers and 600 trains. It runs the workloads in the order below, beside 5,000 reads/s, and ends with `ordo bench check`.
Warm-ups took 3 to 14 s, and measurements only 8 s, or 20 s for `opening`. These are all the runs. Every check passed, and no anomaly was reported.

Latencies are in ms. A failed request counts as infinite latency, so a p99 of "inf" means over 1% of failures. CPU is in cores, for all nine sites, and so is the steal.

## Locking sales among 10,000 updates/s

No sale aborted or failed. The highest rate was not measured.

| Workload | Figure | `ad6e011f` | `44d33212` |
| --- | --- | --- | --- |
| `first-free` | Sales/s | 496, 521, 511 | 500, 502, 502 |
| | p50 | 121, 114, 115 | 245, 238, 230 |
| | p99 | 151, 140, 142 | 371, 330, 291 |
| | Steal | 1.88, 0.02, 0.21 | 0.04, 0.01, 0.01 |
| | CPU | 17.4, 16.5, 17.1 | 19.8, 18.7, 17.0 |
| `client-rmw` with an escrow column | Sales/s | 1,995, 2,018, 2,021 | 2,017, 2,011, 1,987 |
| | p50 | 114, 112, 112 | 228, 225, 224 |
| | p99 | 137, 133, 134 | 277, 269, 271 |
| | Steal | 1.06, 0.02, 0.08 | 0.03, 0.03, 0.01 |
| | CPU | 14.2, 12.5, 13.5 | 17.0, 16.3, 15.9 |

## `checkout` at 4,000/s

| Style | Figure | `ad6e011f` | `44d33212` |
| --- | --- | --- | --- |
| Function | Commits/s | 3,512, 4,005, 3,958 | 4,013, 3,958, 3,967 |
| | Failures | 3,556, 0, 4 | 0, 549, 686 |
| | p50 | 205, 143, 139 | 261, 270, 132 |
| | p99 | inf, 1,729, 4,600 | 4,469, inf, inf |
| | Steal | 0.22, 0.02, 0.05 | 0.04, 0.01, 0.01 |
| | CPU | 25.1, 24.0, 23.2 | 24.7, 24.8, 23.0 |
| Statements | Commits/s | 4,015, 3,995, 3,968 | 4,001, 4,002, 3,965 |
| | Failures | none | none |
| | p50 | 164, 135, 125 | 132, 131, 126 |
| | p99 | 777, 203, 248 | 193, 187, 176 |
| | Steal | 0.35, 0.01, 0.02 | 0.04, 0.02, 0.01 |
| | CPU | 22.4, 21.9, 20.1 | 21.2, 21.0, 21.1 |

As a function, this rate is **beyond the capacity of both builds** on this machine. No order aborted, and the third run of each build had one or two errors 25006. The new build's medians are
worse, but three overloaded runs do not rank the builds. The function also ran first, on colder code than the statements.
[On three sites at 2,000/s](cost-of-the-restructuring.md#reads-updates-and-checkouts), both builds carry it, and an apply thread spends about 150 µs on an order.

## `opening` at 1,500/s

| Type | Figure | `ad6e011f` | `44d33212` |
| --- | --- | --- | --- |
| All | **Payments without a confirmation** | **121, 86, 142** | **0, 0, 0** |
| | Steal | 0.02, 0.00, 0.01 | 0.01, 0.01, 0.00 |
| | CPU | 9.3, 7.5, 7.4 | 12.0, 12.8, 11.0 |
| `hold_seats` | Commits/s | 822, 815, 815 | 856, 846, 852 |
| | Failures | 824, 731, 734 | 38, 54, 24 |
| | p50 | 114, 112, 113 | 225, 225, 223 |
| | p99 | inf, inf, inf | 388, 397, 383 |
| `pay_hold` | Commits/s | 327, 323, 318 | 311, 303, 309 |
| | Refusals | 103, 85, 149 | 503, 517, 468 |
| | Failures | 121, 86, 142 | 182, 225, 198 |
| | p50 | 113, 111, 112 | 223, 225, 223 |
| | p99 | inf, inf, inf | inf, inf, inf |
| `release_holds` | Commits/s | 9, 9, 10 | 15, 16, 15 |
| | Failures | 190, 187, 191 | none |
| | p50 | 118, 112, 110 | 258, 319, 284 |
| | p99 | inf, inf, inf | 785, 792, 782 |
| Reads | p99; none failed | 4.0, 3.4, 3.3 | 4.3, 4.3, 4.2 |

Every failure was an abort. About 3% of the payments now fail, which is more than before, but they fail before the charge instead of after it.
[Other runs](../decisions/row-locks.md#the-failures-that-remain-in-opening) traced such failures to the release job's lock on an expired hold.
