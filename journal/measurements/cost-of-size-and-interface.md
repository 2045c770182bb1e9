# How the cost grows with connections, transaction size and interface

Nine machines of 8 cores with the delay matrix, `peak` at scale 2 with `--first-seat`. Each figure is one run of 10 s, and
CPU is the range over the sites.

## Ten times the connections

20,000 updates/s and 20,000 reads/s. Updates rotate over their connections, so all of those are in use.

| Connections in all | Update p50, ms | p99 | p99.9 | Read p99 | Site CPU, cores |
| --- | --- | --- | --- | --- | --- |
| 5,238 | 116.7 | 137.2 | 144.9 | 5.6 | 1.5 to 2.2 |
| 52,380 | 116.8 | 137.0 | 144.9 | 5.5 | 1.5 to 2.1 |

There is no cost that we can measure. The generator opened 5,820 connections to each site, with SCRAM, within 18 s.

## Ten times the transaction

10,000 updates/s without reads. Half of them are `sell_seat`, with `--seats-per-sale`.

| Seats a sale | Rows written a second | p50, ms | p99 | Site CPU, cores | Write-behind thread | Apply thread | Sent by site 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17,000 | 117.4 | 139.5 | 1.0 to 1.7 | 0.14 | 0.13 | 37 Mbit/s |
| 10 | 107,000 | 125.8 | 164.6 | 2.9 to 3.9 | 0.84 | 0.29 | 121 Mbit/s |

Six times the rows cost 2.5 times the CPU, and nothing aborted. The write-behind thread grows in proportion, so it was the
next limit, at about 120,000 rows a second. The thread figures are those of site 1.

## Interfaces

One client at site 1 of the idle cluster, over loopback with pgjdbc. A transaction has 1,000 statements or rows, on a
table with a primary key and 200 bytes of text. The figures are µs a row before the commit, client included: the median of
five transactions, which alternated between the interfaces.

| Interface | Insert | Update | Select |
| --- | --- | --- | --- |
| Simple protocol, one statement a round trip | 133 | 164 | 165 |
| Extended, unnamed statement | 130 | 141 | 162 |
| Extended, prepared | 117 | 150 | 136 |
| Simple protocol, all statements in one string | 16 | 13 | 15 |
| Pipelined (a JDBC batch) | 6.0 | 9.0 | |
| One `INSERT` with many rows | 12 | | |
| `COPY` | 6.2 | | |

The first three rows vary by 2 times between transactions, more than they differ. They measure two wake-ups of idle virtual
cores, not the database. Parsing and planning each statement costs 4 to 10 µs. No interface is out of line.

With 10,000 rows the cost of a row is the same, except that one string takes 19 to 23 µs and the many-row `INSERT` 6.5.
The commit takes 79 to 83 ms for 1,000 rows through every interface, and 162 to 195 ms for 10,000. The network's share is 66.
