# The checkout and opening workloads

`peak` sells with two statements from inventory that never runs out. It therefore showed neither the cost of replaying a
whole function, nor that locking clauses excluded nobody. The two new workloads sell as a shop does.

| Question | Choice | Reason |
| --- | --- | --- |
| How a seat records its legs | One row for each seat, with a bit mask | A row for each seat and leg needs several locks for one seat, which `SKIP LOCKED` cannot take together. `NOT EXISTS` on a table of holds is unsafe at PostgreSQL's default isolation level. Neither was built |
| When a train is sold out | For one range of legs at one site, once a plain read finds no free seat | At full size the hottest route has about 1,700 seats locked at a time, by calculation. Leaving a train at the first empty `SKIP LOCKED` result would abandon it half sold |
| How the job releases a hold | It locks the holds and then their seats, both with `SKIP LOCKED`, and leaves a hold whose seat it has skipped | A customer may hold a lock on that seat for other legs. An update without a lock would abort the whole batch |
| `--style statements` | One round trip for each statement | The client uses the discount and the prices that it reads. The generator pays 11 round trips for an order |
| Loading | A separate command, `load-shop` | The rail tables at 40 GB come from an offline import |

PostgreSQL 15 was the control for the workload itself. These are single runs of `opening` for 20 s, at 900 updates/s on a shared machine.

| Database | Failed transactions | Payments without a confirmation | Checks |
| --- | ---: | ---: | --- |
| PostgreSQL, one server without delays | 0 | 0 | Pass |
| ad6e011f, three sites with delays | 201 | 61 | Pass |

The rows of ad6e011f are right although 61 customers were charged for nothing, so the report counts charges apart from commits.
`ShopWorkloadTest` plants wrong rows, and expects twelve kinds of violation. Its first version expected a wrong count of audit rows from a
planted order, but that order fired the audit trigger.

The schema is in PostgreSQL's dialect. A run on Galera needs a translation of the function, the triggers and the array parameters.
