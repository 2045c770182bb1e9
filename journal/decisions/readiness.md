# When a site gives up its clients

**Problem.** A pool stayed on a cut-off site for ever, because 25006 does not close a connection. A nearly full site reported itself ready.

| Option | Verdict |
| --- | --- |
| End the sessions when the lease ends | An overload or a long view change would end all sessions of all sites, and the reconnections would prolong it |
| Make each refusal fatal | Idle connections fail only at their next use, and PgBouncer never notices them |
| Refuse logins at such a site | An operator needs one for `recover-majority` and stale backups |
| End sessions only for a fault that the other sites lack | Chosen. `ReadinessGate` has the faults and their delays |

A blocked pool sends nothing, so ending idle sessions is not enough: its commits would wait 2.8 s. A cut-off site therefore also gives up its lease and its open commits.

## Measurements

Three local sites with the standard delays. Eight HikariCP connections, and three on each other path, inserted rows with request ids. Each figure is one run's longest time without a commit, in seconds.

| Fault | HikariCP | libpq | HAProxy | PgBouncer |
| --- | --- | --- | --- | --- |
| Kill | 1.43, 1.62 | 1.44, 1.62 | 1.66 | 1.62 |
| Pause | 2.51, 2.50 | never | 1.46 | 1.45 |
| Cut-off; not ready and ending sessions at the same moment | 1.42, 1.43 | 1.45, 1.43 | 1.45 | 3.36 |
| Cut-off; not ready 300 ms earlier | 1.53, 1.40, 1.47 | 1.53, 1.43, 1.47 | 1.53, 1.43, 1.47 | 1.50, 1.42, 1.47 |

The floor is the former site's lease of 1.5 s, for which the first commit at the next site waits.

**A direct driver misses 2 s for a paused site.** I had expected 1.6 s from `socketTimeout=1`. The likely cause of the further second is that the JDK
waits for that timeout again when it closes a TLS socket; I did not confirm it. libpq has no read timeout.

## The documented `socketTimeout` is 4 s

With `socketTimeout=1`, the driver gave up on answers that the site would have sent within its 3 s, and each timeout cost a TLS and SCRAM login.
`bench/scripts/measure-cold-start.sh` starts nine cold sites and nine cold generators on 32 cores, with 10,000 updates and 30,000 reads a second. The runs alternated.

| | `socketTimeout=1` | `socketTimeout=4` |
| --- | --- | --- |
| After the first 5 s, the first period of 5 s in which a region had a p99 under 2 s | None in 40 s, none, from 30 s | From 25 s, 15 s, 10 s |
| The cores' wait for the host, s | 104, 29, 2 | 8, 1, 1 |

So the timeout prolonged the overload, and did not start it: 18 cold JVMs saturate these cores by themselves. The price is that a direct driver needs 8.5 s
instead of 2.5 to leave a paused machine. It missed the 2 s before too.

These are three runs in which site 1 of three was paused for 14 s, with the longest time without a commit in seconds. The direct driver needs twice its timeout, plus 0.5 s.

| HikariCP, `socketTimeout=4` | `socketTimeout=1` | HikariCP through HAProxy | libpq | libpq through HAProxy |
| --- | --- | --- | --- | --- |
| 8.46, 8.47, 8.45 | 2.45, 2.50, 2.47 | 2.08, 1.73, 1.82 | The whole pause | 2.09, 1.73, 1.81 |

## A client that dies with an unacknowledged answer

Keepalive probes do not cover it, and the kernel retransmits for 15 minutes.

| Option | Verdict |
| --- | --- |
| `TCP_USER_TIMEOUT` | It also closes the connection of a live client that stops reading, such as a dump into a blocked pipe |
| Scan `/proc/net/tcp` | It formats every socket of the machine, and lacks the time of the last acknowledgement |
| Read each connection's `TCP_INFO` every 5 s | Chosen. A connection closes after 25 s of silence with two unanswered packets |

The cost is 10,000 system calls a second at 50,000 connections, which was not measured. `ClientChannelTest` makes a client deaf with a socket filter.
