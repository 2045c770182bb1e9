# The CPU time of 0.4.0 on one machine

The goal was half the CPU time of `ad6e011f`. **It was missed.** The earlier [regression](checkouts-on-nine-machines.md#why-reads-fail-on-one-machine) is gone, and the peak still fails on one machine.

## The peak

`bench/scripts/measure-local-cluster.sh peak` without the shop, on an otherwise idle AMD EPYC machine of 32 cores. Each of three alternating runs measured 15 s after a warm-up of 25 s,
with the generator of `380ff49b`. Every data check passed. The sites of `380ff49b` [inline less](../decisions/inlining.md) than a site with a machine of its own.

| | `ad6e011f` | `380ff49b` |
| --- | --- | --- |
| Cores of the sites | 19.0, 16.9, 17.0 | 17.0, 16.9, 17.1 |
| Cores of the generator | 7.4, 9.3, 9.4 | 9.2, 9.5, 9.5 |
| Steal | 0.94, 0.18, 0.01 | 0.50, 0.16, 0.05 |
| Idle cores | 4.4, 4.7, 4.6 | 4.6, 4.6, 4.3 |
| Failed reads, of 3 million | 1,156,066, 352,754, 102,307 | 296,877, 35,135, 58,103 |
| Failed updates, of 300,000 | 24,557, 0, 0 | 437, 0, 0 |
| Update p99, ms | infinite, 280, 284 | 468, 290, 280 |
| Read p50, s | 5.0, 4.5, 3.6 | 4.1, 3.5, 3.3 |
| `client-io`, µs an offered request | 22.1, 28.4, 30.2 | 27.8, 28.6, 28.4 |
| `client-update` | 12.4, 13.2, 12.6 | 13.6, 13.5, 13.8 |
| The compilers, without threads that ended | 13.1, 5.8, 5.6 | 4.3, 4.1, 4.1 |

Both builds [saturate the machine](../decisions/client-event-loops.md#overload), so their cores are equal, and the difference is in the failures. The queue of reads forms during the
warm-up, and nothing is spare to drain it. An answered read takes 31 to 32 µs of the loops against 31 to 34, and an update at its origin 150 µs against 136 to 145.
In a profile of one site, the kernel has about half of the loops' time, and the rest is spread evenly.

## Interfaces beside PostgreSQL 15

`bench/scripts/measure-interfaces.sh`, with the server on 8 cores of a **heavily overloaded** Xeon machine, whose load average was 120 to 290, and fell to 56 in the second run of `ad6e011f`. pgbench ran on the crowded cores.
Steal was up to 1.9 cores in the first run of `380ff49b` and the second of `ad6e011f`, and under 0.2 in the others. The planned three runs of each were not completed, so these figures are only indicative.
The script checks a value of each row in the first four cases.

| Case | µs at a fixed rate: `380ff49b` | `ad6e011f` | Thousands a second, 64 clients: `380ff49b` | `ad6e011f` | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| One row, simple | 59, 53 | 82, 54 | 96, 159 | 108, 176 | 96 |
| Extended | 62, 52 | 56, 57 | 93, 114 | 157, 185 | 86 |
| Prepared | 55, 53 | 52, 52 | 103, 165 | 125, 192 | 143 |
| Prepared, with TLS | 58, 58 | 59, 67 | 60, 109 | 104, 130 | 124 |
| A pipeline of 20 | 305, 313 | 267, 251 | 12, 17 | 21, 25 | 24 |
| 50 rows | 187, 196 | 256, 206 | 17, 30 | 25, 31 | 63 |
| `pgbench -S` | 39, 42 | 48, 45 | 144, 182 | 133, 195 | 156 |
| `pgbench -N` | 462, 439 | 532, 519 | 9.8, 9.7 | 8.0, 15 | 17 |

PostgreSQL's CPU times from that run are left out. One was an impossible 20 µs, probably because a delayed sample fell outside the load. An earlier run, at a load average of about 70
and without steal, took 120, 147, 83, 97, 484, 238, 81 and 502 µs, in the table's order.

The worst ratios are the saturated rates of 50 rows, of `pgbench -N` and of the pipeline. **The pipeline took about a fifth more CPU time than in `ad6e011f`**, in both runs. We did not find why.
The saturated rates follow the machine's load, and do not confirm the gain of [more loops](../decisions/client-event-loops.md#more-than-half-of-the-cores), which need spare cores.
