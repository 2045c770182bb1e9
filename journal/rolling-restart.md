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
