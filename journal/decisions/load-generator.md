# A cheaper load generator

The generator shares each 8-core virtual machine with a site. With one platform thread a connection it took 2 cores for
22,200 reads and 2,200 updates a second, which are 27,500 round trips, and its 700 threads competed with the site's. We
aimed at 15 µs a round trip, through unmodified JDBC drivers. **We reached 42 µs, from 70**, and then found that the aim
was below what the kernel costs.

## Design

A few event loops each own a selector, a share of the connections and a share of the Poisson arrivals. Each connection
is a virtual thread whose scheduler is that loop, and the drivers' `socketFactory` gives them a socket that waits through
the loop's selector. So no thread of the generator wakes another. While arrivals are less than 1 ms apart, a loop polls
every 100 µs, and the site's reply wakes nobody either.

| Alternative | Why not |
| --- | --- |
| Virtual threads on the default scheduler | [Tried before](../measurements/measuring-on-virtual-machines.md): the poller and the carriers still wake each other |
| The JDK's internal `Continuation` | Not built. It needs a JVM flag too, and the drivers' locks would block the whole loop |
| Our own protocol client | It would no longer measure what a JDBC application gets, nor run on MariaDB |

The price is one private constructor of JDK 25, and `--add-opens`. Handshakes stay on platform threads, because SCRAM
would stop a loop for milliseconds.

## Each change's gain

`peak` at 20,000 updates/s and 200,000 reads/s on nine machines. The variants rotated over the machines, so each has nine
runs of 8 to 10 s. The figures are medians with ranges. The two tables are from different sets of machines.

| Generator | Cores | Read p99 of a site, ms |
| --- | --- | --- |
| Platform threads | 1.93 (1.06 to 2.12) | 16 (0.6 to 992) |
| Two event loops | 1.23 (0.86 to 1.33) | 9.7 (0.6 to 105) |
| One event loop | 0.97 (0.74 to 0.99) | 241 (2 to infinite) |

With two loops, a site's update p99 was lower than with platform threads by 32 ms in the median (-14 to 74). One loop
saturates, so the generator starts one for each 15,000 round trips a second.

| With two loops | Cores | Kept |
| --- | --- | --- |
| As above | 1.27 (1.17 to 1.42) | |
| An arrival takes the most recently used connection | 1.16 (1.02 to 1.25) | for reads |
| The parallel collector, with huge pages and compact object headers | 1.20 (1.06 to 1.30) | no: its pauses would be measured |
| That collector, and polling every 250 µs | 1.13 (0.90 to 1.33) | no: it adds 0.2 ms to a read |
| All of these, and writes deferred to the end of an iteration | 1.05 (0.90 to 1.18) | no: deferring alone gave 2% on one machine |

The 42 µs is the second row, in which updates also reused connections.

## The roofline

The profile is flat. Half is the kernel: a loopback `write` runs both sides' TCP code and wakes the site's thread. The
driver makes one `write` and one `read` a round trip, sets no socket timeout, and already uses binary transfer and cached
metadata. What remains in Java looks like cache misses on each connection's objects.

A C client that only calls `write`, `epoll_wait` and `read`, at the same pace of 14,000 a second against four echo
processes, took **29 to 40 µs** a request on the nine machines. We should have measured that first. Only fewer packets,
as with pipelining, would go lower, and that is another workload.

Higher rates amortize the polls. One machine offered 66,700 reads/s with 2.3 cores (35 µs), and 111,000 with 3.2 to 3.6
(30 µs). There the site took another 2.9 to 3.5 cores, and the machines were saturated.

## Reads without the driver

At three times the peak the generator would take over 2 of a machine's 8 cores, so `--read-pipeline` adds a mode in which reads bypass
the driver after its handshake. JDBC stays the default. These are single runs of one site's share of the peak, on 9 cores of a busy machine:

| Reads | µs a read | Cores of the process |
| --- | --- | --- |
| JDBC | 43 | 1.44 |
| Our own messages, one read in each round trip | 40 | 1.36 |
| The reads of one poll in one write, on two loops | 17 | 0.89 |
| The same on one loop, about 11 reads a write | 10 | 0.59 |

We expected the driver to be a quarter of the cost, and it was under a tenth. The gain comes from fewer packets, which also relieves the site, so such
runs are reported apart. The updates take the remaining 0.4 cores. Polling them every 300 µs saved a sixth of that, and was not kept because each round
trip of an update pays for it. Reusing their most recent connection saved nothing.

## A last attempt

A profile of the loops for reads has the kernel at over half, the driver at a fifth, and the switches between virtual threads at a tenth. Three generators ran side by side, once, each with
a site's share of the peak:

| Generator | Cores |
| --- | --- |
| As before | 0.91 |
| Huge pages for its heap and code, and compact object headers; kept | 0.89 |
| Also [less inlining](inlining.md) | 0.89 |

One process that drives several busy sites now polls its updates every 300 µs, since their threads compete with all sites. Only `--read-pipeline` makes the generator much cheaper.

## A fault of our own

The first version closed each idle connection at the last arrival. With 5,800 connections that blocked the loops, and the
last second's p99 was 389 ms instead of 137. It looked like a stall of the database at all sites, until the timeline
showed where it was. Connections now close after the last answer.

## The check

`bench check` took 4 minutes for nine sites of 12 million rows, from one machine with one connection a site. It now reads
ranges of keys over up to 8 connections, so the digest is a sum of 128-bit row hashes that does not depend on their order.
Only one site needs the result files: another with the same digest has the same rows, and computes it on its own machine.

| 13.9 million rows, all nine sites at once | Seconds |
| --- | --- |
| Each on its own machine | 28 to 48 |
| `digest` with the parallel collector and a young generation of 256 MB, instead of a growing ZGC heap | 7 to 14 |

We did not time it on the 40 GB data set.
