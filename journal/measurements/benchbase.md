# BenchBase: TPC-C and SEATS

Two workloads that nothing in Ordo was written for: BenchBase at `33c00473`, with 2 warehouses and with scale 0.1, and 20
terminals without think time. They were spread over three sites with the rail delays. `601185d` and `fcb7292b` ran
alternately, three times for 12 s. The machine was shared, with a load average of 15 to 45 on 32 cores, so the abort shares
mean more than the rates.

| Attempts that got 40001 | `601185d` | `fcb7292b` | One PostgreSQL 15, serializable, one run |
| --- | --- | --- | --- |
| TPC-C NewOrder | 5.0% | 5.4% | 29% |
| Payment | 1 of 2,601 | None | 69% |
| Delivery | 34% | 32% | 20% |
| SEATS, all types | 0.04% | 0.05% | 0.1%, with 4 terminals |

| Completed transactions a second | `601185d` | `fcb7292b` |
| --- | --- | --- |
| TPC-C | 181, 171, 161 | 148, 167, 160 |
| SEATS | 323, 378, 395 | 282, 363, 458 |

The shares have not improved, because none of these aborts is needless. Replay already resolved the warehouse's and the
district's totals. By the errors' details, NewOrder has received a stock quantity that another order changed, and two
Deliveries have received the same oldest order. The second needs `SKIP LOCKED` in the application.

No transaction got another error. After a run, BenchBase reports five statistics views as missing, such as
`pg_stat_bgwriter`, and goes on.

The slowest statement was FindFlights, at 8 to 12 ms. Running it alone showed that an index on a `timestamp` was not used
for a comparison with `now()`. [That is fixed](../decisions/adaptive-plans.md#trials-that-continue), which did not change FindFlights itself.

A first alternating run of TPC-C was void: both workloads have a table named `customer`, and SEATS had replaced it.

## With row locks

TPC-C as above, in single runs of 15 s. `ad6e011f` completed 320 transactions a second at a load average of 19. `30d94009`, at a load average of 71, completed 63 with the default
`ordo.row_locks`, 34 with `wait` and 259 with `off`. NewOrder locks about ten stock rows in separate statements, and each takes one commit latency. SEATS was not repeated.

At `ff408d97`, all 20 terminals were at site 1 of three, so these rates do not compare with those above. The runs took 15 s, those of TPC-C alternately, at load averages of 6 to 57. The steal was not recorded.

| | Transactions a second | NewOrder's mean, ms | Payment's mean, ms |
| --- | --- | --- | --- |
| TPC-C, default | 40, 39, 44 | 965, 1,040, 997 | 95, 97, 82 |
| TPC-C, `off` | 248, 265, 206 | 92, 84, 111 | 77, 72, 91 |
| SEATS, default | 582, 607, 604 | | |
| TPC-C at `ad6e011f`, afterwards | 285, 273, 264 | | |
| SEATS at `ad6e011f`, at a load average of 170 | 458, 543, 527 | | |

NewOrder's round trips explain the loss; only 7% of its attempts were retried in the second run. The client sends each `FOR UPDATE` after the previous result, and may act on that result,
so exclusion needs a grant before each. Only locks that a site can grant locally, such as leases on key ranges, would avoid that. They were not built.

Both `fail` and `wait` pay this: 11 grants and the commit are 12 latencies of 83 ms. The default was kept, after weighing these:

| Option | TPC-C | Why not |
| --- | --- | --- |
| `off` by default | As at `ad6e011f` | Orders are charged twice again, with default settings |
| Only a transaction's first locking statement waits, and the later grants overlap | About half of that, by estimate | A row is returned before it is excluded, so an order is charged twice whenever its lock is not the first |
| Leases on key ranges | Unchanged unless each warehouse is used at one site | Two sites cannot both answer for one row without a message. Other sites' plain writes would wait for a revocation |

## The release

One run of 15 s each, with 20 terminals at site 1 of three. Both builds ran side by side on a shared machine, at a load average of 15 to 25 and a steal of at most 0.03 cores.

| Transactions a second | `ad6e011f` | `2423af6b` | With `ordo.row_locks = off` |
| --- | --- | --- | --- |
| TPC-C | 305 | 50 | 304 |
| SEATS | 602 | 603 | |
