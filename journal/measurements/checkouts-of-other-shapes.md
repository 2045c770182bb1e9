# Checkouts of other shapes, their request ids, and the peers

Apart from the request ids, these are single runs on a shared machine of 32 cores, at load averages of 25 to 120.

## Other shapes

pgbench offered 2,100 transactions a second to three sites with the rail delays, for 12 s, at `6de54651` or shortly before. Hot rows were Zipf over 300.
Afterwards, the stock equalled the lines, the daily totals equalled the purchases, and no seat was sold twice on a leg.

| Shape | Commits that wrote | Failed | Replayed, and partially | Apply thread, µs a commit | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| A function with a JSON cart, an exception handler, one coupon for all, an upserted daily total and an outbox | 22,217 | 0 | 100%, 100% | 41 | 2.56 |
| One statement with `WITH` and `row_number()`, before that was replayed | 640 | 95% | 0% | | 0.05 |
| [The same afterwards](../decisions/replayable-subset.md#later-additions); its 450 connections limited the rate | 16,832 | 0 | 100%, 100% | 41 | 0.06 |
| Random legs of a seat under an exclusion constraint, with `ON CONFLICT DO NOTHING` | 12,633 | 0 | 0% | 35 | 1.43 |
| The first of 20 seats whose legs are free, under that constraint | 13,937 | 0 | 1%, 0% | 34 | 0.01 |
| An autocommit UPDATE of two seats that `SKIP LOCKED` chooses | 19,965 | 0 | 0% | 20 | 0.11 |

Vendure completed 20 of 20 checkouts with `ordo.row_locks = wait`, in 20 s and with 20 calls of the payment provider.

## Request ids

`measure-local-cluster.sh ids` at `380ff49b`: nine sites on an idle machine, 20,000 sales a second of `storm`, no reads. Each of three clusters ran both settings twice, alternately.
The steal was at most 0.05 cores, apart from 5.4 in the first run.

| µs of all nine sites for a sale | Runs | Mean |
| --- | --- | --- |
| Without an id | 670, 720, 633, 662, 705, 690 | 680 |
| With a UUIDv7 | 830, 854, 750, 707, 806, 815 | 794 |

That is 17% more, or 0.25 cores of each site; the target was 10% of the peak's CPU time, which includes the reads. About 70 µs are at the origin, and 3.4 µs on each apply thread.
The runs without ids include compactions of the earlier ids, so the difference is rather too low. The p99 rose from 134 to 135 ms to between 135 and 137 ms, and to 237 ms in the run with steal.

A UUIDv7 took 17.0 bytes of the store's files over 950,000 commits, so 35 minutes at 20,000 a second take 0.7 GB by calculation. A random UUID still takes 60.5 bytes, for up to 48 hours.

## The peers' capacity on `checkout`

Nine sites of each peer ran on one machine, on loopback behind proxies with the rail delays, with the settings of `peers/` but smaller buffers. The checkout was a function, without reads, over 50,000 customers.
PostgreSQL's clients crossed the proxies to the primary at site 1. `bench check` passed at site 1 of each. The steal was 0.03 to 1.0 cores.

| Checkouts a second | PostgreSQL 18: p99 in ms, over 60 s | Checkouts a second | Galera: p99 in ms, over 100 s |
| --- | --- | --- | --- |
| 30, 40, 50 | 239, 260, 339 | 5 | 428, from under 500 requests |
| 60, 70 | 530, 503 | 10, 15 | 632, 911 |

So the capacities are about 50 and 5 to 10. The hottest leg gets a sixth of the orders, and serves one in each commit latency: PostgreSQL holds its lock until the quorum answers, and Galera aborts the competitors.
More cores would change neither. The proxies ran in one Python process; Galera measured 163 ms where the longest round trip is 160.
