# The baseline: plain certification

The tag `baseline` is commit e8f8b7b, the first that runs end to end. Replay is written there but switched off
in the founding state, so every conflict aborts. Early abort at the origin and admission control are already on, so
this is somewhat better than the textbook method.

Nine virtual machines of 8 cores and 31 GiB with the delay matrix, scale 1, a generator on each, no reads. One run of
15 or 20 s each. All checks passed afterwards, on 771,343 bookings.

| Workload at 20,000/s | Commits/s | Aborts/s | Failed | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| `uniform` | 19,479 | 118 | 0 | 112.1 | 136.1 |
| `peak`, 2,000 connections a site | 13,463 | 27,600 | 26% | 412 | infinite |
| its `sell_inventory`, 4,000/s | 1,022 | 27,100 | 75% | infinite | infinite |
| `storm` | 2,316 | 35,700 | 92% | infinite | infinite |

## How it collapses

- A hot row commits about once per commit latency, whatever is offered. The 300 rows gave 2,300 commits/s under `storm`.
- Each failing sale retries for 5 s, so aborts outnumber hot commits 26 to 1 in `peak`. The retries overload the sites,
  and admission control then refuses 14% of the cold `sell_seat` sales too. Their median rose from 112 to 359 ms.
- The site next to the sequencer wins: under `storm` it committed 1,026/s, and each other site 64 to 330/s.
- Even `uniform` shows it in the tail. One inventory sale in 70 aborts once, which doubles that type's p99 to 224 ms.

## Unloaded latency

Median of `uniform` at 90 updates/s on cold JVMs, in ms:

| Site | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Network delay | 66 | 106 | 116 | 100 | 112 | 100 | 100 | 124 | 124 |
| Measured | 69.1 | 110.4 | 121.3 | 104.6 | 117.7 | 105.2 | 107.4 | 127.1 | 127.2 |

With 200,000 reads/s beside it, this commit collapsed even on `uniform`, from page faults of the growing heap; see
[the measurements on virtual machines](../measurements/measuring-on-virtual-machines.md).
