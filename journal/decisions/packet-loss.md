# Packet loss between sites

## Problem

The target is a p99 of at most 175 ms with 0.1% packet loss, against 124 ms of network delay. A lost TCP packet stalls
its stream for a round trip (40 to 160 ms), and a site needs the streams of all eight peers to extend its log. At about
1,200 packets a second on each link, every link loses a packet each second.

## Options

Estimated and not built:

- **Striping over several TCP connections, with parity.** Each loss still holds up every later message of its connection
  for a round trip. With 32 connections a link, that turns 0.1% loss into about 0.8%, in bursts. Groups of four and a
  parity would then leave a site stalled about 5% of the time.
- **Each message on two TCP connections.** Each is stalled about 15% of the time, so both are for 2%, and the traffic
  doubles.

Built: **UDP with XOR parity**, and TCP as the fallback (`peer.datagrams`). A loss delays nothing else, and is restored
within 8 ms without a round trip. The broadcast already tolerated loss and reordering, so the rare double loss needs no
retransmission in the transport. Parity is sent only on links that have lost a packet.

## Measurements

Nine virtual machines of 4 cores with the delay matrix, each also running its share of the load generator. `peak` at
8,000 updates/s without reads, 20 s after 20 s of warm-up, with a restart between runs. Each node lost 0.1% of what it
sent. The MTU was 60,000, which favours TCP; a datagram never exceeds 1,339 bytes. The congestion control was BBR.

| transport | payloads | p50, ms | p99, ms | p99.9, ms | sent by the sequencer, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| TCP | to all | 131.5, 130.3, 130.2* | 216.6, 217.9, 220.4* | 254, 258, 267* | 33 |
| UDP with parity | to all | 118.1, 115.6*, 116.4* | **163.5, 157.1\*, 164.5\*** | 232, 184*, 244* | 27, without IP headers |
| TCP | relayed by the sequencer | 119.4 | 198.0 | 235 | 137 |
| UDP with parity | relayed by the sequencer | 117.1 | 167.4 | 200 | 159 |

\* The generator at the sequencer's site started late, so eight sites offered 7,100 updates/s.

Without loss, the best run on these machines had a p99 of 152.7 ms with UDP, so the loss costs about 10 ms. At the
sequencer, parity restored about 85% of the missing datagrams, which is about the share that is neither parity nor feedback.

Relaying helps TCP, because a site then depends on one stream instead of eight. With datagrams it gains nothing, and
costs the sequencer five times the traffic. It stays off. It was not measured under a bandwidth cap.

UDP did not save CPU, as had been expected: the protocol thread took 0.24 to 0.29 cores against 0.25 to 0.33 with TCP,
which is within the noise.

At 20,000 updates/s without loss, the sequencer sent 50 Mbit/s and a far site 40 Mbit/s, with all headers. These
machines were then short of CPU, so that run gives no latency.

## Batch and ack intervals

One run each, without loss, at 8,000 updates/s; the figures are a far site's.

| both intervals | packets sent/s | protocol thread, cores | log writer | the test network's tunnel | p50 of all sites, ms |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 9,500 | 0.27 | 0.08 | 0.66 | 115.1 |
| 2 ms | 6,000 | 0.23 | 0.06 | 0.54 | 119.6 |
| 4 ms | 4,200 | 0.22 | 0.06 | 0.46 | 119.2 |

The host took a third of a core from the sequencer during the last two runs, so their latencies say little. Four times
the interval saves a site under 0.1 core, and a commit waits for three such intervals. The default stays 1 ms.

## Tried: large payloads off the protocol thread

On the same machines, the sequencer resigned once or twice during each of two bulk loads through its own site, with the
loader on its machine too. The guess was that encrypting the load for eight peers delayed its heartbeats, so payloads
above 64 KiB were moved to the catch-up connection, which has threads of its own. Five local sites, 1.9 million rows, on
a busy machine:

| | load, s | protocol thread, CPU s | payloads that a peer had to request |
| --- | --- | --- | --- |
| as it is | 9.5, 9.2 | 2.7, 2.9 | 18, 19 |
| moved | 7.9, 13.2 | 2.6, 3.1 | 211, 327 |

It saved nothing, and the reordering caused requests, so it was dropped. [Failover](failover.md#needless-view-changes) has the
likely cause of the resignations.

## Two losses in one parity group

With 0.1% loss at MTU 1,500 and 20,000 updates/s, single sites committed nothing for 466 to 485 ms, about once in 100
site-seconds, and the p99.9 was 440 to 500 ms. Parity restores one loss in a group of eight. At 1,500 packets a second a
link has a second one every 83 s, which matched. On the link to the sequencer, nothing repaired that before the origin's
resubmission after 400 ms.

The sequencer sees the gap in the origin's counters, and its nearest peer has the payload, since origins send to all. It
now asks that peer after 5 ms, with the message that followers already use, so older sites answer it too. Three runs of
14 to 40 s at MTU 60,000 then had a p99 of 134 to 142 ms and a p99.9 of 144 to 184 ms. The longest time without a commit at
any site was 137 ms. That is what two lost seqno messages cost, since they are fetched from a peer's log after 100 ms.

## At an MTU of 1,500

Nine machines, 0.1% loss on each, `peak` at 20,000 updates/s. The two rows are from different machines.

| Commit | Reads/s | Update p99, ms | p99.9, ms | Longest time without a commit at a site, ms |
| --- | --- | --- | --- | --- |
| d9158f9, runs of 20 s | none | 148, 137, 148, 172 | 502, 441, 208, 500 | 485 |
| f49a3f4, runs of 30 s | 200,000 | 147, 153, 136 | 176, 175, 187 | 174 |
