# State transfer

## Problem

A site must copy 40 GB over a path of up to 160 ms while the others keep selling, survive the loss of either end at any
step, and join at an exact seqno. One TCP connection carries 137 Mbit/s on such a path.

## Decisions

**Files, not rows.** A RocksDB checkpoint costs the donor a read and TLS per byte, and is 29 GB instead of 41. Scanning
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

The figures are in `docs/recovery.md`. The 200 MB/s default was the only rate tried at full size. It is the limit of the
copy in all six runs, and leaves the 5-minute goal a margin of 130 s. Every rejoin had one update of 0.6 s or more, and
reads stalled too. The joiner shared the machine with the donor and the generator, so this was not traced to either.

The hour's absence ran on 4-core machines that the load nearly saturated, before the block cache change in
`storage-overlay.md`. Logs stayed at their retention, and the copy filled 90% of the 1 Gbit/s link from a donor 40 ms
away; a 160 ms path was not tried. The goal of a p99 rise under 10% was missed there: the donor (site 8) failed 34,433 of
675,000 updates, and site 7 failed 28,308 without being involved, as it had at times during the hour. A fixed rate does not
protect a donor that has no CPU to spare. Pacing the donor by its apply delay would be the next thing to try.
