# The client protocol's threads and read path

## Problem

A site serves about 22,000 reads and 2,200 updates a second over thousands of connections. An update waits about 100 ms
for its outcome, so a thread for each waiting client would mean hundreds of threads and two wake-ups a request. The
target was twice PostgreSQL's primary key reads a core. The roofline, a Netty server with a constant reply, is about
65,000 requests a second and core.

## Design

Every message runs on its connection's event loop. An operation that cannot finish returns a `Suspension` (a future, a
worker, output space, or COPY input) and is called again later, with its progress kept in the session. Responses collect
in one byte array a connection. Held results are ranges of that array, which a replay overwrites in place. A read is one
`read` and one `write` system call.

Blocking code on virtual threads would have been shorter. It was not built: RocksDB's JNI calls and long statements occupy
carrier threads, and a client that stops reading must not hold a worker.

The first worker pool had a fixed size, so that 64 calls of `pg_sleep` would have stopped all disk reads. Now a task that has run
for 50 ms no longer counts toward the size.

## Measurements

An 8-core AMD EPYC virtual machine, one site, 1,000,000 rows. The servers were pinned to 2 cores and pgbench (64
connections) to the other 6. The figures are reads for each second of the server's CPU time, in three alternating runs of
`pgbench -n -M prepared -c 64 -j 4 -T 5 -f SCRIPT`, or of its other modes.
The machine's speed drifted by up to 2 times over minutes, so only figures in one row are comparable.

| read | Ordo | PostgreSQL 15 |
| --- | --- | --- |
| Primary key, prepared | 59,334 57,244 59,140 | 23,223 24,890 18,455 |
| The same with TLS | 23,985 26,685 32,291 | 7,526 8,588 6,619 |
| Primary key, unnamed statement | 34,531 22,673 25,213 | 5,046 3,770 3,853 |
| Primary key, simple query with literals | 17,391 21,401 26,942 | 4,052 4,644 6,020 |
| 50 consecutive rows, prepared | 11,352 11,074 11,282 | 6,486 6,161 6,181 |

The first comparison showed Ordo at only 1.4 times PostgreSQL. It was unfair: libpq had negotiated TLS with Ordo and not
with PostgreSQL.

Those are saturated figures. Under the rail workload's open-loop load, a request costs 50 to 85 µs of event loop time. The
profile gave 37% to `write`, 36% to RocksDB, 10% to `read` and `epoll_wait`, and about 7% to the protocol and the
session. Two thirds of the `write` is the wake-up of the load generator's thread on another virtual CPU. So the
protocol's Java code has little left to give.

| tried | result | kept |
| --- | --- | --- |
| Native epoll | With both sites running at once at 12,000 reads/s, 1% to 4% less CPU in six of six runs. Saturated, the noise hid any difference | No: it needs a native library for each platform. See the commit "Serve clients on Netty's native epoll transport" |
| Two event loops in place of four | Event loop CPU, relative to the generator's in the same run, was 1.22 against 1.11 to 1.23. Read p50 was 0.25 ms against 0.18 ms | No |
| At most one `select` every 200 or 300 µs, to batch wake-ups | Relative CPU 1.16 to 1.18, so no gain. Read p50 rose by 0.1 to 0.3 ms. At 7,000 requests/s a loop, such a pause collects only two requests | No |
| No parse in the session for a single DML statement | That parse was 8% of the profile with unnamed statements, and 3% with simple queries. The gain was not timed separately, and is not in the table above | Yes |

One site held 19,600 sessions that read 2,000 rows a second in all, at a mean latency of 1 ms. Its live heap grew by 71 MB,
under 4 KB a session.
