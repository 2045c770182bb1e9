# Continuous verification

## Problem

A wrong row at one site was served until an operator ran `ordo verify`. That scan bypasses the range cache and the row cache, so it never found a wrong cache.

## Options

| Option | Verdict |
| --- | --- |
| A full `ordo verify` on a timer | Not built. At a low rate it pins one snapshot for hours, and starts over after each restart |
| An incremental hash of all rows, kept by the apply thread | Not built. It hashes what was written, and not what is stored, so it misses this fault |
| A checksum in each cached row | Not built. Each read pays, and an intact outdated row passes |
| A point read of each key beside the scan | Not built. It would fill the caches with cold rows, and still miss a cached row whose key is deleted |
| **Small ranges at ordered seqnos, and a local comparison of the caches with the store** | Chosen |

The ranges reuse the commands and the verdicts of `ordo verify`. Earlier releases read an unknown command as a barrier, so no cluster version is needed.
The comparison of the caches is proportional to their size, and needs no peer. It cannot tell which side is wrong, so the site first has
that range compared, and only then restarts with empty caches.

A copy does not count against a third site until it is confirmed. So a complete pass now confirms a store; otherwise a second fault among three sites
would have no majority.

## Cost

Three sites of 3 cores on one shared machine, 1.5 million keys of 42 bytes, 2,000 updates/s and 5,000 reads/s, a delay of 1 s between passes. Each run took about 55 s with its warm-up.

| `verification.rate` | CPU time of the thread, per site | Rows compared | Update p99, ms | Read p99, ms | Load average; steal, s |
| --- | --- | --- | --- | --- | --- |
| 4MB | 2.3 s | 120 MB | 94 | 14 | 26; 102 |
| none | | | 78 | 62 | 35; 66 |
| 4MB | 2.0 s | 104 MB | 76 | 14 | 41; 59 |
| none | | | 117 | 400 | 73; 26 |
| 4MB | 2.3 s | 128 MB | 230 | 1,364 | 97; 40 |
| none | | | 82 | 120 | 67; 47 |
| 64MB | 13.0 s | 1,167 MB | 71 | 3.6 | 54; 76 |

The default takes 4% of a core. The latencies follow the machine's other load, and do not show the feature's effect. No run reported a difference.
The time of a pass over 40 GB is extrapolated from these rates.

## Not covered

The hash indexes of the memtables are used only by point reads, and last for at most 30 s. Bloom filters and cached rows have since got [a check in each read](../bugs/flipped-bit-in-cache-is-served.md).
