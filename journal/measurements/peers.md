# Fair runs of the peers

[The first runs](measuring-on-virtual-machines.md) gave PostgreSQL 530 commits/s on `peak`, had no valid `storm`, and no
reads. We tuned both peers and repeated them beside Ordo: the same nine machines of 8 cores, the delay matrix, scale 1, and
one generator on each machine. The peers ran without TLS. Neither is serializable across sites.

## Results

20,000 updates/s and 200,000 reads/s were offered. Each figure is one run of 12 s, after a warm-up of 8 to 26 s. Commits
include those that came after the 5 s deadline.

| | Ordo | PostgreSQL 18 | Galera (MariaDB 10.11) |
| --- | --- | --- | --- |
| `peak`: commits/s | 18,910, 18,933, 19,344 | 5,640, 5,726, 6,287 | 596, 823 |
| The same: failed updates | none | over 98% | over 99% |
| The same: `sell_inventory` commits/s, of 4,000 | all | 25 to 30; 291 and 364 with a lock timeout | 40, 53 |
| The same: failed reads | none | 15 to 20%, mostly at the primary | none |
| `storm`: commits/s | 19,983 | 936, 964 | 149, 198 |
| `uniform`: commits/s | 19,363 | 5,651 | 1,238 |

Capacity, without reads, from one run of 12 to 30 s at each rate. That is shorter than the method's 60 s, and the low rates
rest on a few samples.

| Updates/s within capacity | PostgreSQL | Galera |
| --- | --- | --- |
| `peak` | 25; at 50, `sell_inventory` has a p99 of 525 ms | 25; at 50, 622 ms |
| `storm` | 10 (p99 481 ms); no higher rate was tried | 10 (438 ms); likewise |
| `uniform` | 5,000; not 7,500 | 3,000 (412 ms); no higher rate was tried |

**The hosts were noisy.** They took up to 1.9 cores from single machines, and 3 in one run, mostly from the same two.
Galera suffers most from that, because its slowest site paces all the others; on other machines and without reads it
reached 1,725 commits/s on `peak`. Ordo's runs suffered too: their update p99 was 157, 178 and 183 ms on `peak`, 382 ms on
`uniform`, and 1.6 s on `storm`, where one site was starved and the others had 110 to 196 ms. Their read p99 was 18 ms to 3.5 s.

## PostgreSQL

The primary is at site 1, and a commit waits for four of eight standbys. Updates cross the network for each statement.
Reads go to the local standby (`--read-url`), and thus sometimes miss the client's own commits. That was the only violation
that `bench check` found, on the primary.

| Change | Effect |
| --- | --- |
| `--connections 250 --sale-connections 50` | `peak` from 530 to about 5,700 commits/s, measured together with huge pages. With one pool, every connection ends up waiting for a hot row |
| Huge pages | `uniform` at 5,000/s: p99 from 4.8 s to 409 ms, together with a warm-up of 20 s instead of 12 and fewer connections. We had reserved 3,500 pages where it needed 3,508, and it ran without them in silence. The script now requires them |
| `options=-c lock_timeout=100` in the URL, retried like an abort | `storm` (`--connections 150`) from 57 to 936 and 964. On `peak`, hot sales rise from 26 to 291 and all commits fall to 4,753 |
| That timeout with `--connections 130 --sale-connections 30` | `peak` 4,832, with 364 hot sales |
| `wal_compression`, `wal_buffers` | Not measured alone |

The table of results takes the better choice for each workload. The limit is the primary's CPU, which also serves site 1's
reads and generator and the virtual network. Without reads, it committed 6,495/s of `uniform`.

## Galera

All nine sites accept updates, at READ COMMITTED. More connections make it slower, because they compete with the
appliers and flow control then stops every site.

| Workload | `--connections` | `--sale-connections` | Appliers | Commits/s |
| --- | --- | --- | --- | --- |
| `peak` | 600 | 50 | 16 | 1 |
| `peak` | 250 | 50 | 16 | 456 |
| `peak` | 80 | 10 | 48 | 596, 823 |
| `peak` without reads | 150 | 20 | 48 | 1,396 |
| `storm` | 200 | | 16 | 49 |
| `storm` | 50 | | 16 | 198 |
| `storm` | 20 | | 48 | 149 |
| `uniform` | 100 | | 48 | 1,238 |

The runs with 16 appliers did not wait for the receive queues of the run before to drain. We did not run `bench check` on this
cluster.

## Not tried

A stored procedure or a single statement for each sale would shorten PostgreSQL's lock times, but it is different SQL. A
connection pooler and a larger machine for the primary would raise its limit too.
