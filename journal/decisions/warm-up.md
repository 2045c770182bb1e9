# Removed: a warm-up before a site is ready

Commit `4f3c30ba` has it, as `startup.warm_up`. It was removed because it showed no gain, lengthened a restart by 9 s, and needed an administrator login outside the catalog.

**Problem.** A restarted site had needed 17 s until its reads were normal. [An earlier warm-up](cold-start.md#removed-a-warm-up-before-the-sql-port-opens) competed with the
catch-up, and used a database of its own. This one starts after the catch-up, and queries the site's own tables through its real client port, with TLS and a login that exists only in memory.

| Source of statements | Verdict |
| --- | --- |
| A sample of the previous run's | It has the real plans and hot keys, but a new machine and an idle standby have none, and a recorded query can have side effects |
| The catalog | Chosen. It warms code, and hardly any cache. The commit path stays cold |

## Measurements

`bench/scripts/measure-region-restart.sh` with rail data of scale 2.6, on 32 otherwise idle cores, alternating. Three regions have a ninth of the peak each. The first one's clients move to
its standby, and back to the restarted voter. No request failed.

| | Without | With |
| --- | --- | --- |
| The cores' wait for the host, s | 65, 6, 221 | 83, 5, 12 |
| SIGTERM to ready, s | 14, 14, 17 | 24, 23, 25 |
| Worst second's update p99, ms | 132, 123, 385 | 116, 125, 127 |
| The same, from the clients' return on | 102, 91, 117 | 89, 110, 119 |
| Usual second's read p99 from then on, ms | 3, 3, 4 | 2, 2, 3 |
| Worst second's read p99, ms | 61, 13, 1,368 | 68, 25, 34 |

**With spare cores, the gain is within the noise, and a restart takes 9 s longer.** The gradual drain and the standby give most of the result. The one bad run had a cold standby and the most
steal. The warm-up ran about 75,000 statements, and always reached its 10 s. A machine that its load saturates is the case for which it exists, and was not measured.

## The retained log

Applying an hour of the peak would take over ten minutes at 100,000 transactions a second, and a copy takes about two. So the log is kept for 15 minutes, not for hours.
