# Who sends the payloads

Either origins send payloads to all and the sequencer sends only seqnos, or the sequencer relays everything
(`broadcast.relay_payloads`). Both are built.

## In the simulator

These figures are from the simulator: nine sites with the rail delays, 1,000 payloads/s a site of 1,000 bytes on average,
15 s, one seed. A lost frame holds up its connection for a round trip, and one loss in twenty for 200 ms more. Links have no
bandwidth limit, which flatters the relay. Traffic excludes TCP and TLS headers.

"Control protected" means that seqnos and acks never stall, which is the best that redundant datagrams can do.

| design | loss | control protected | p50 | p99 | p99.9 | sequencer, Mbit/s | site 9, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| origins | 0 | | 108 | 127 | 127 | 72 | 65 |
| relay | 0 | | 108 | 127 | 127 | 587 | 9 |
| origins | 0.1% | no | 131 | 293 | 420 | 85 | 70 |
| relay | 0.1% | no | 115 | 220 | 352 | 585 | 9 |
| origins | 0.1% | yes | 126 | 220 | 304 | 83 | 73 |
| relay | 0.1% | yes | 112 | 222 | 350 | 586 | 9 |
| origins, second copy always | 0.1% | yes | 126 | 185 | 220 | 84 | 80 |
| origins, second copy after a late payload | 0.1% | yes | 126 | 191 | 220 | 83 | 79 |
| origins | 1% | yes | 209 | 452 | 524 | 240 | 80 |
| relay | 1% | yes | 145 | 395 | 481 | 583 | 13 |
| origins, second copy after a late payload | 1% | yes | 211 | 358 | 432 | 310 | 89 |

The relay has the better median under loss, because a site depends on one payload stream and not on eight. It needs eight
times the bandwidth at the sequencer, far beyond the budget of 100 Mbit/s, so it is off by default.

Protecting the control messages left both designs at a p99 of 220 ms. The cause is the stream from the origin to the
sequencer: no peer can repair it, because the sequencer does not know what it lacks. A second copy on another connection
gained 35 ms at p99 and 85 ms at p99.9, for a tenth more traffic. The relay was not measured with it.

The second copy is in commit d7dc26b, and was removed again. An origin sent it only for a minute after a late payload, and
the guess was that a clean network would then pay nothing. On real machines CPU jitter kept it on nearly all the time, at
0.12 to 0.15 core at the sequencer. Meanwhile the transport had gained datagrams with parity, which repair every payload
stream, not only the one to the sequencer. [packet-loss.md](packet-loss.md) has those figures from real machines.

## On separate machines, at the peak

Nine virtual machines with the delay matrix, `peak` at 20,000/s without reads, with datagrams and held frames. The designs
alternated on the same processes. Loss and caps are for each machine. The MTU was 60,000, which favours the relay, whose
links are too busy for datagrams alone. In the runs with loss or a cap, 10 to 25% of all updates were refused sales, which
send nothing.

| network | design | p99, ms | p99.9, ms | sent by the sequencer, Mbit/s | by a far site |
| --- | --- | --- | --- | --- | --- |
| clean, 5 s each | origins | 146 (compaction), 133, 134 | | 45 to 48 | 34 to 35 |
| | relay | 133, 133, 133 | | 286 to 309 | 6 |
| 0.1% loss, 14 to 40 s | origins | 135, 142, 134 | 145, 184, 144 | 45 to 48 | 36 to 38 |
| | relay | 138, 139, 160 | 212, 202, 580 | 275 to 286 | 7 |
| 100 Mbit/s, one run of 10 s | origins | 134 | 139 | 43 | 35 |
| | relay | 70% refused as overload | | at the cap | 7 |

A fourth run of the origins with loss is void, because three generators started seconds late.

On a clean network without a cap the two are equally fast. The relay costs the sequencer 0.13 core more on its protocol
thread and 24,000 packets a second, and saves each other site 0.05 core. Under loss it has the worse tail, the opposite of the
model: what exceeds the datagram budget takes TCP, which stalls. Origins stay the default. The switch stays for sites whose
uplink cannot carry 40 Mbit/s, beside a sequencer that has 400.
