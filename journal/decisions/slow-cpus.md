# A sequencer that is starved of CPU

**Problem.** A sequencer that runs for 30 ms in each 100 adds up to 70 ms to every region's commits. No timeout notices it: its pauses even lengthen
[its own timeout](designated-successor.md), and placement uses minimum round trips.

| Signal | Verdict |
| --- | --- |
| The lag of its applied entries | Ordering does not wait for them, and a large commit makes every site lag |
| The mean round trip | It cannot tell a slow host from a queue on a link |
| The lateness of its own protocol timers | Chosen. It is the delay that a payload gets there. Heartbeats carry the verdict |

Moving the role from the central site costs the worst region 19 ms, so a lateness of 20 ms is tolerated. The handover is the existing one, so the
invariant and its model are unchanged. The sequencer's own work may be what starves it, which is why each handover keeps the role away four times as long.

**A wrong guess.** I expected no view change with five of nine sites throttled, but the ordinary placement moved the role and back. The likely cause is that
the pauses raise even minimum round trips. A starved sequencer now makes no such move.

In `SlowCpuScenarioTest`, the role moves within 5 s.
