# A rolling restart under load

Nine virtual machines of 4 cores with the delay matrix, each with its load generator: `peak` at 5,000 updates/s and
27,000 reads/s, with request ids. Every 22 s the next site got SIGTERM and was started again, the sequencer first. A site
was away for 14 to 37 s, so at times two were down.

- `bench check` passed: 712,302 acknowledged bookings, and equal rows at all nine sites.
- The first handover of the sequencer role raised the other sites' p99 to 242 to 290 ms for one second. Most seconds
  were under 200 ms.
- The second handover, while `central` was reconnecting, was the worst: 348 to 436 ms, for two to three seconds. That is
  about 300 ms above the network delay, at the limit of the target.
- The role's move back to `central` gave at most 297 ms. These figures leave out each site's own first seconds
  ([cold start](cold-start.md)).

## Clients that move to another site

The figures above leave out the restarted site's own clients. With `--failover --request-ids`, three sites at 3,000 updates/s and
15,000 reads/s were restarted in turn, on a shared machine with 32 cores. Each row is one run.

| shutdown | load average | worst second's update p99 | longest time without a commit | failed updates; reads |
| --- | --- | --- | --- | --- |
| All sessions end at once | 10 | 1,581 ms | 1,517 ms | 0; 0 |
| They end one by one, and are then detached | 31 | 331 ms | 141 ms | 0; 0 |
| The same, with two restarts inside the run | 86 | 749 ms, and 483 before any restart | 179 ms | 0; 18,774 |

A moved client was still attached to the stopped site, so its commits waited for that site's lease to expire. The two changes were not
measured separately. In the second run, reads had a p99 of up to 1.5 s for 5 s, while a site that had just restarted took the clients of the next.

## At 40 GB

Nine machines of 8 cores on busy hosts. Each site got SIGTERM as soon as its predecessor was ready. A client with several hosts
named its local site and the next two, and used request ids. The round trip to the next site is 40 to 96 ms.

| Load | Result |
| --- | --- |
| The peak on local connections, and 450 updates/s and 900 reads/s with several hosts; three runs of about 145 s | No request of the latter failed. The worst second of any running site was 294, 340 and 307 ms, each at a handover of the sequencer role. That leaves out a site's first 20 s |
| The whole peak with several hosts, on 2,063 connections a site | 18% of the updates and most reads failed. A machine cannot carry two sites' clients, and the pools were too small for remote round trips. Restarts took up to 38 s, with the [flooding log repair](cold-start.md#at-40-gb-and-the-peak) |
| 20,000 updates/s and 20,000 reads/s with several hosts, on 1,850 connections a site; five complete restarts | 32,000 to 61,000 updates of each restarted site's generator missed their 5 s deadline. Restarts took 11 to 23 s |
| The same with `shutdown.drain_timeout = 60s`; three restarts | No request failed. Restarts took 10 to 15 s |

The default drain closes 370 of those connections a second. A remote connection needs about six round trips, and the generator opens 64 at a
time. The default stays at 10 s, because supervisors' stop timeouts depend on it.

**The moved clients miss the goal of 300 ms.** Their worst second was 1.7, 1.9 and 1.4 s in the first row. A transaction of four remote round trips takes
about 300 ms by itself. In addition, the generator reconnects inside the request that finds its connection closed, and returns to a site
that is still working off its local generator's queue.
