# A slow origin lengthened the timeout for its own payloads

Status: fixed

Found by `SlowLinkScenarioTest.waitsForNoSingleSlowOrigin`, whose seed 2 failed at 00e6c95e.

**Symptom.** With one capped link, the site at its receiving end answered after more than 1 s, and then stalled again about every 2 s.

**Cause.** A follower adds the queueing delay of its own payloads to the time after which it requests a missing one. The wait for
the slow origin was that delay, so it sustained itself after `SlowOrigins` had detected the origin. Once the copies did come in time, no payload was
late, so the origin was forgotten after 2 s and had to be detected again.

**Fix.** While one origin is slow, payloads are requested after 5 ms. It stays slow while its own stream trails the seqnos.

| Build | Longest answer of a seed: median and maximum of 100 | Seeds over 1 s |
| --- | --- | --- |
| ad6e011f | 0.79 and 1.09 s | 4 |
| 53eadb2e | 0.75 and 1.20 s | 11 |
| With the short timeout alone | 0.52 and 0.66 s | 0 |

The short timeout alone left the later stalls in 8 of 8 seeds. With both changes, none of 60 seeds has an answer over 0.3 s after the first 1.5 s.

**Failed attempts.** None. We first suspected the larger commit messages, but both builds have the same distribution.

**Cost.** None known.

**Test.** That test, and `SlowLinkScenarioTest.waitsForASlowOriginOnlyUntilItIsDetected`.
