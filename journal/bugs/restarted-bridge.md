# A bridge that has just restarted stalls the sites behind it

Status: open for stalls under 2 s; fixed for the stall of 5 s

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: commits stalled for up to 5 s, with 40003.

Causes: a cold site is slow and pauses, and each of these made that worse.

- Its catch-up threads had a tenth of a busy core, although every repair across the bridge passes them.
- After a pause of 250 ms, its peers left the relay for the failed direct link, and lost frames a second time.
- The sequencer asked the bridge for the lost payloads. If the bridge lacked them too, the request ended there. A gap of over 256 payloads was never requested
  in full. The origin then sent everything again only at its third timeout, after 5 s in the simulation.

Fix: those threads have the commit path's priority. `Peers` keeps a late relay while there is no other route. `LogServer` passes the sequencer's request to the origin,
and `PayloadPool` requests a long gap in parts.

Failed attempts: letting any late neighbor be a relay caused needless changes of routes.

Cost: a site that serves a long log repair gives it priority over queries.

Test: `BridgeScenarioTest.losesNoFrameWhenBridgePausesBriefly`, `RaceTest.passesRequestOfSequencerToOrigin` and `PayloadGapTest`. The priority has no test, since it needs a
privilege. With it, the slowest answer behind a bridge on one core took 0.8 s instead of 2.1 s, in one run each.

What remains: with [the fix for a forming bridge](bridge-forms-and-heals.md), about half of the restarts pass. In the others, answers take up to 1.8 s, and some are 53000.
The bridge's core is saturated: its uncompiled protocol thread takes 45% of it, waits for it as long, and stalls for up to 0.3 s on the collector. The far sites
then see a real queue. Raising the priority of the collector, the compilers or the client loops did not help.
`ReroutingScenarioTest.refusesNothingBehindARestartedBridge` models such a bridge, and is expected to fail.

That model is beyond the bridge's capacity. It receives each payload of the four other sites three times, once for itself and twice to relay, which takes 106% of its time.
Its random pauses also join to over a second, in which the far sites have no majority. No change of admission can pass that test: keeping half or all of the size in flight during a pause left the far sites
refusing about as much. One relayed copy for several destinations would remove two thirds of that work. It was not tried. It needs:

- a `Relayed` with a set of destinations, from a new cluster version, which the bridge passes on as single ones;
- an `Outbox` that releases a payload for all peers behind one relay together. It now holds and paces payloads for each peer.

That would not shorten the model's pauses, so the test may still fail.
