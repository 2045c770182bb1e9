# Replicas: the order or the net writes, and whose lease

A region had one machine, so its reads could not grow, and each restart sent them across the WAN. All figures here are from a
shared 32-core virtual machine at load averages of 40 to 100.

## What to ship

The first plan was a stream of each entry's net writes, taken from the state machine. The alternative is to ship the order, and to run
the whole state machine at the replica. `ShippingBenchmark` (in the server's tests) applies one site's log both ways to copies of
one store. The log held 115,091 transactions of the peak workload at 3,000 a second, in 51,130 entries, and one DELETE of 180,200 rows.

| For each transaction | The order | Net writes |
| --- | --- | --- |
| Bytes | 254 | 245, or 188 with LZ4 |
| CPU time to decode and apply, four alternating rounds, µs | 10.0, 8.5, 7.0, 9.2 | 4.6, 4.5, 5.1, 4.6 |

The net writes leave out the state machine's own rows and the outcomes, which a replica would also need, and the site's cost of
encoding them is not counted. The rows fitted in memory. With cold rows the order costs more, since certification reads them.

Net writes win by about 4 µs and 66 bytes: at 20,000 updates a second, 0.08 cores and 1.3 MB/s for each replica. We ship the order
anyway, and built net writes only in the benchmark:

- The sites' log already holds it. Net writes would need a second log on each site's disk, for a replica to catch up after a copy.
- The apply thread, which limits the cluster, does nothing more than keep a reference to each entry.
- A replica computes the outcomes and replayed results of its own commits, and compares its digest with the sites'.
- The [archive](archive.md) can use the same stream.

The price is that a replica must implement the cluster version. The [change stream](change-stream.md) for other systems is separate.

## Whose lease

| Option | Finding (reasoned; only the last was built) |
| --- | --- |
| The site grants sub-leases, and reports the least progress of its replicas | One slow replica delays every client of that site that also reads elsewhere. The site's death voids the replicas' attachments and locks |
| Each read asks the upstream for its seqno | The site's work grows with the reads |
| The replica sends leases and attaches through the order, under its own id | Chosen. The sites' mechanism works unchanged, and nothing depends on the upstream |

In virtual time, 100 idle replicas and 3 sites put 25.5 kB/s of payloads into the order, in five entries a second each, and the replicas send
no reports. 100 real processes were not run.

## What that needed

- A payload that is stuck at a former upstream can be ordered after a later one, when its client has already been told 40001.
  `ReplicaTable` ignores it. That also makes it safe to resubmit everything to a new upstream.
- That fence must outlive the run, so a new run starts only with a payload that was created after the last run's end was applied.
- A new run could have replaced the old one at once, as at a site. But a second process with the same id would then remove the
  attachments under the first one's valid lease. So a crashed replica waits up to about 5 s.
- A second process can also release commits by its progress reports. The guard against that was first in the server's wiring, and the
  engine's test of a second process read a stale row. It is in the engine now.

## Measurements

| | |
| --- | --- |
| From killing the upstream to following another site | 0.32 s and 0.43 s |
| From pausing it | 0.52 s |
| A site's CPU for two replicas, at 3,000 updates/s (threads `ordo-feed` and `ordo-bulk*`) | 0.16 cores |

## A tree

Each feed polls every 2 ms, and a direct follower cost its site 0.08 to 0.11 cores, mostly in wake-ups. With 100 replicas on nine sites,
that is a core of each. A longer interval would delay every commit at a replica, and chains had to be configured by hand. Now an upstream keeps
its two lowest ids, and sends each other follower to one of those. It feeds that follower until it has moved, so an unreachable replica loses nothing.

Twelve replicas of one site, as many as 108 on nine sites, formed a tree of five levels. Four of them took 1,000 updates and 2,000 reads a second.

| | |
| --- | --- |
| The site's CPU for all twelve (`ordo-feed`, `ordo-bulk*`) | 0.26 cores; 0.27 for two replicas in another run, at 3,000 updates/s |
| Longest time without a commit, with that site killed | 0.31 and 0.41 s at its followers; 0.30 and 0.41 s two levels below |
| Replicas that changed their upstream | Those two, so the WAN carries the order twice |

The 15 processes overloaded the machine while they compiled, so this run says nothing about latency. The links of local replicas have no delay: over
a WAN, a new connection takes about three round trips more. Each replica's batches are entries of their own, so updates that are spread over many
replicas make more and smaller entries. That cost is not measured.

With the fence against late payloads removed, 1 of 100 simulation seeds with replicas failed.
In two fault tests at 300 and 500 updates a second, the longest stall at any site or replica was 0.33 and 0.37 s with an upstream killed,
and 0.48 and 0.52 s with it paused. Single answers took up to 1.75 s.
