# A short lease, and holds of reads

**Problem.** A client at several sites waited 1.6 s when one died, and up to 1.5 s for each commit while one lagged. At nine sites its commits took 206 ms of
network delay, and the goal was a p99 of 170.

## The lease

A lease of 600 ms for all clients would stall every read in each stall of the order over about 300 ms. So only a client that a site knows to be attached
elsewhere gets the short one. Its read needs a renewal that was sent within 600 ms before the read *began*. A site that lags by 1 s thus delays such reads, and refuses none.
An origin relies on the short lease only once the peer has reported the origin's attachment as applied. A client that moves after its site's death still waits for the full lease.

## Holds

The origin names a batch and a client, and the peer confirms that the client's next transactions wait for that batch. A hold for a lost batch ends with a renewal
that the peer sends 300 ms later. So a confirmation counts only for batches that the origin had applied by then.

`MultiSiteClientTest` shows each gain alone, in virtual time: under 800 ms for a silent site, and under 240 ms for each commit beside a lag of 1 s.

## Why 170 ms is out of reach

With holds requested at submission, COMMIT takes the longest round trip, 162 ms. But the peer cannot know when its confirmation arrives, so its hold starts when it confirms,
after 81 ms, and ends when it applies, after 124. In a stream of commits, each transaction there first waits about 43 ms, and updates are transactions too. The sum stays 206.

Nine sites on 32 otherwise idle cores, `uniform --single-client` at 900 updates and 900 reads a second, three alternating runs of 8 s on barely warm code. The sandbox's cores waited
5 to 221 s in all for the host during each run and the restart test that followed it.

| `engine.read_hold_delay` | Update p50, ms | Update p99 | Read p50 | Read p99 |
| --- | --- | --- | --- | --- |
| 220 ms | 198, 189, 189 | 257, 231, 227 | 1.0, 0.6, 0.7 | 14, 5, 5 |
| 155 ms | 196, 190, 189 | 261, 224, 223 | 32, 29, 29 | 67, 57, 55 |

So the default is 220 ms, at which a healthy cluster sends no request. These would get below the sum, and were not built:

| Idea | Obstacle |
| --- | --- |
| Assume a least one-way delay, or synchronized clocks | P3 would depend on a new assumption |
| Hold only the written keys | Hot rows are always held, and replay can write other keys |
| Run an update whose results are held without waiting, and again if it writes nothing | It helps only such updates, and reads still pay 30 ms |
