# State transfer

## Problem

A site must copy 40 GB over a path of up to 160 ms while the others keep selling, survive the loss of either end at any
step, and join at an exact seqno. One TCP connection carries 137 Mbit/s on such a path.

## Decisions

**Files, not rows.** A RocksDB checkpoint costs the donor a read and TLS per byte, and is 20 GB instead of 41. Scanning
rows would cost about 0.5 µs for each of 430 million keys, and the joiner would have to build the files again.

**Install by restarting the site inside its process.** The alternative was to swap the store under a live broadcast.
That is a second path to a running site, used rarely, with an engine, sessions and snapshots to retire. A restart is the
crash recovery path, so a kill at any step of the installation is no special case. It costs 1.5 to 2.5 s at full size.

**No resume state.** A table file is identified by its name, its size and a hash of its tail, where RocksDB stores a
unique id. After any failure the joiner asks for a new checkpoint and keeps the files that match. So the donor needs no
leases that outlive a connection: a checkpoint exists exactly as long as its control channel.

**A corrupt chunk does not close the connection.** It did at first. The test that corrupts every sixth chunk then failed
intermittently: each reconnection threw away the chunks in flight, the first chunk of every attempt was the corrupt one,
and the joiner went through 25 donors. Now the stream goes on and only the gap is requested again.

**Being current is a preference in a donor, not a condition.** With three sites, one dead and one returning, nothing
commits until the joiner has a state, so the remaining site has no lease. A donor refuses only while it has no lease and
is also behind the stable seqno.

**Wait for the sequencer before choosing.** In fault runs on 9 sites, a starting joiner twice chose the sequencer,
apparently because it had heard no other site yet. It now waits up to 5 s to learn the sequencer, and half a second more.

**Verification results go through the order**, not to the caller alone. Each site then decides for itself whether it
differs from a majority, and no site can be told to discard its rows.

**The import reuses the SQL insert path** on a write buffer, so that it cannot disagree with COPY about defaults,
constraints or key formats. Its limit is the one thread that parses: 2 million seats/s, and 300,000 to 370,000 bookings/s
on a busy machine. The full data set took 528 s on a quiet machine and 585 s on a busy one. Splitting the parsing was not tried.

## Measurements

[rejoin-runs.md](../measurements/rejoin-runs.md) has the runs on the full data set.

### Three sites on one machine

With 29 GB of LZ4 files in the page cache, six rejoins took 159 to 167 s, at the default rate of 200 MB/s. The others' p99
rose by at most 7% in four, and by 24% and 114% in two, in which the virtual machine waited 48 and 449 s for its host's CPUs.

Each of the six had one update of 0.6 to 1.0 s, and reads stalled too. The likely cause is the load generator, whose heap
was not yet fixed then. Run with those options and **no joiner**, on a very busy machine, it stopped for 0.3 s and for 5.7 s
while ZGC grew its heap and a safepoint waited. The second stop came after 73 s, which the 175 s rejoin runs would reach and
the 30 s baselines would not. With a fixed heap, the slowest updates of three rejoins on nine machines took 268, 276 and 467 ms.

### Nine machines

A first run is not in the documentation, because its load ended at 62% of the copy: I had expected 200 MB/s and got 97.
The others' p99 rose from 152 to 165 ms, and the donor's from 163 to 187 ms. It also showed the write-behind thread
reading the disk for the range cache, which was fixed before the other two runs.

The donor retransmitted 13 to 16% of its bytes, so I suspected that the copy made it lose protocol packets too, and planned a
delay-based window. A probe said no: beside 12 plain TCP streams at the network's limit of 123 MB/s, UDP from the donor to a
third machine lost nothing and was 1 ms later at p99. Fewer streams do not help at 160 ms under the cap either: 6 carried 49
and 85 MB/s, 8 carried 84 and 97, and 12 carried 52 and 102, on busy machines.

**Three goals were missed over 160 ms:** 310 s instead of 300, 70% of the link instead of 85%, and the donor's p99. For the first
225 s of the copy, the donor's p99 by second was mostly 140 to 175 ms. Then its median rose from 135 to as much as 284 ms, and
its reads queued until 65 s after the copy had ended. Two compactions of 800 MB ran then, and took 21 and 25 s where an earlier
one took 13 s; the host also took more CPU time than in the baseline. So the copy was not the only cause, but it went on at
full rate. The median of the donor's own commit latency would have been a clean signal for slowing down. That is not built:
the machines' disks had no room for another run to test it.

### An hour's absence

The hour's absence ran on 4-core machines that the load nearly saturated, before the block cache change in
`storage-overlay.md`. Logs stayed at their retention, and the copy filled 90% of the 1 Gbit/s link from a donor 40 ms
away. The goal of a p99 rise under 10% was missed there: the donor (site 8) failed 34,433 of
675,000 updates, and site 7 failed 28,308 without being involved, as it had at times during the hour. A fixed rate does not
protect a donor that has no CPU to spare.

## Pacing by the donor's latency

Every 250 ms the donor compares its commit latency with that of the 5 s before the copy. These runs had three sites on a shared
machine with a load average of 40 to 60 on 32 cores. The full data set and separate machines were not tried.

| controller | result |
| --- | --- |
| 90th percentile; any high sample cuts by 15%; growth of 6% | In the queue model of `TransferPacerTest`, queues of 45 ms |
| The same, with growth of 0.5% near the last cut | Passed the model. In a fault test it copied at 1.2 of 8 MB/s throughout |
| Median; only a second, non-falling high sample cuts; kept | Passes the model, also with a pause in every tenth interval. A copy of 410 MB ran at 78 MB/s, still inside its ramp |

Reading the second one gave three causes. Its baseline of 30 s mostly predated the joiner's failure, which had moved the quorum. An
interval without a chunk counted as the end of the copy. And with that slow growth, 3% of high samples cancel all progress. A clean
queue model showed none of them.

The copy is not faster than before: on nine machines the joiner's link limited it, and a second donor would share that link.

## A needless copy after a total restart

On nine machines, two sites that were 7 entries behind asked for a state transfer after all had restarted. A starting site reported its
applied seqno as the start of its log until its first trim. The simulator's disk passes all entries, so it never showed that. The two
then deleted their rows to make room, which freed nothing, because a backup linked to the files. Deletion now counts only files with
one link, and needs an active majority.
