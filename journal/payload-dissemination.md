# Who sends the payloads

Either origins send payloads to all and the sequencer sends only seqnos, or the sequencer relays everything
(`broadcast.relay_payloads`). Both are built.

All figures are from the simulator: nine sites with the rail delays, 1,000 payloads/s a site of 1,000 bytes on average,
15 s, one seed. A lost frame holds up its connection for a round trip, and one loss in twenty for 200 ms more. Links have no
bandwidth limit, which flatters the relay. Traffic excludes TCP and TLS headers. Nothing here is measured on a real network.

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
