# A corrupt row must not spread

**Problem.** Certification compares seqnos, and an update sends the whole row. After one byte of a row was changed in a site's memory, an update of
another column on ad6e011f copied it to the other sites. No verification can find that afterwards.

| Option | Verdict |
| --- | --- |
| A checksum beside each row in memory | Local and cheap, but it misses an intact outdated row, and every read pays |
| Replay every update | Several times the cost on the apply thread, and not all statements can be replayed |
| One other site checks | The outcome must be equal at all sites, so that needs a second round |
| The commit carries a checksum of the rows read, which each site compares | Chosen |

The origin reads the rows again at COMMIT, so queries pay nothing. The other sites compare them on the prefetch threads, on any snapshot from the transaction's on. Once
certification has shown the rows unchanged, the apply thread only tests a field. It computes the checksum itself at a site that lags behind that snapshot, and for chunks.

A mismatch counts as a changed read, so a replayable update still commits, with the right values. It also enters the digest, and the site withholds its state
until a majority agrees. In the experiment above, the other sites now store the right row, and the affected site served it again 3 s later.

`ApplyBenchmark uniform`, µs for each transaction, three alternating runs on busy cores:

| | Origin | Decode and prefetch | Apply | Bytes |
| --- | --- | --- | --- | --- |
| Without | 12.7, 12.3, 11.4 | 1.1, 1.2, 1.0 | 5.0, 4.8, 4.3 | 311 |
| With | 12.7, 13.2, 11.8 | 1.7, 1.7, 1.5 | 4.7, 4.9, 4.8 | 317 |

One pair of runs of three sites, with 6 million rows, 10,000 updates/s and a load average over 100, gave 0 and 3.5 µs for prefetch, 6.7 and 8.4 µs for apply, and 103 and 106 µs for the whole site.
The real price is that every site now reads each updated row, which is a disk read if the data exceeds the memory. That was not measured.

What remains: the affected origin finds no mismatch, and so acknowledges an update that the others may abort. Preventing that takes a round trip on every commit.
