# The write path: one memtable, flushed directly

## Problem

A site must apply 40,000 checkouts a second, which are 920,000 keys. Each key went into a sorted overlay on the apply thread, and then on one
thread into RocksDB's write buffer, Ordo's memtable and the range cache. That thread took 40 to 68 µs a checkout. It also waited for the log's fsync and
for RocksDB's stalls.

## Roofline

A key must be hashed, sorted once, copied twice, written once, and merged about four times by compactions. With streaming memory access that is about
0.05 µs on the apply thread, 0.3 µs up to the first file and 0.1 µs for each merge: 0.75 µs a key, or 17 µs a checkout. A cache miss that nothing overlaps costs
150 to 300 ns on these virtual machines, so the count of those decides.

## Options

| Option | Verdict |
| --- | --- |
| Each generation as a table file | Ten files a second at level 0. Not built |
| One sorted batch into RocksDB's write buffer at the flush | Still copies and sorts again. Not built |
| **The memtable through `SstFileWriter`, then ingested** | Built |
| Several files in parallel, by key range | Not needed: one thread takes 0.45 core at 40,000 checkouts/s. Files of ascending keys would skip compaction, but with nine sites they would be 3 MB each, and never merged |
| Our own table writer, compaction and manifest | The only way that I see to the roofline. It replaces the library that makes crashes safe. Not built |

An ingested file has three problems.

- **It cannot change the metadata atomically** through the Java or C API. So each file has a hidden row with its seqno, which a start reads only if the
  metadata is older. 0.3.0 would show that row, so direct flushes begin with cluster version 5.
- **It has one version of each key.** A snapshot within the memtable would have to pin all of it. Instead the flush waits up to a second for such snapshots,
  and then ends a file at each. With more than three it uses the earlier path, which the rollback needs anyway.
- **`SstFileWriter` evicts its file from the page cache,** and ignores the rate limit, unless its C++ constructor is called.

## Each step

`WriteBenchmark CHECKOUT` on a new store, which the range cache holds whole. These are µs a checkout in the last three of four periods of single runs, on a busy machine.

| Change | Rate | Apply thread | Sorting | Write-behind and cache | Flush | Young GC |
| --- | --- | --- | --- | --- | --- | --- |
| Before (cc88ac5e) | 20,000/s | 20 | | 54 to 56 | 18 to 21 | 4.9 to 6.7 |
| Direct flush; entries in byte arrays; a B+ tree with unsorted leaves in both overlay and memtable | 20,000/s | 14 to 15 | | 50 to 53 | 11 to 13 | 1.8 to 2.6 |
| The overlay is sorted on another thread; writes move in groups of 64, whose misses overlap | 40,000/s | 4.2 to 5.2 | 5.0 to 5.9 | 36 to 40 | 10 to 12 | 3.0 to 3.6 |
| Unread pages are evicted; the tree is not searched again for the same leaf | 40,000/s | 4.4 to 4.6 | 5.4 to 5.6 | 25 to 26 | 11 to 13 | 2.2 to 2.7 |

The flush column includes value compression from the second row on. The two changes of a row were not measured apart, but they act on different threads in the third.
By the profile, the memtable is 13.5 µs of the last 25, and the caches move to a second thread under a backlog.

## Result

Three alternating runs of 20 s, with both shapes at once on 9 cores of a busy machine. These are the ranges of the last two periods, in µs a transaction. Compaction had only begun.

| | Reached rate | Apply thread | Sorting | Write-behind and cache | Flush | Young GC |
| --- | --- | --- | --- | --- | --- | --- |
| `CHECKOUT`, cc88ac5e | 20,400 to 40,000 | 19 to 37 | | 40 to 53 | 15 to 24 | 9 to 58 |
| `CHECKOUT`, after | 40,000 | 3.0 to 4.0 | 3.5 to 3.9 | 16 to 24 | 8 to 15 | 1.9 to 3.0 |
| `SIMPLE`, cc88ac5e | 100,000 | 1.4 to 2.1 | | 6.1 to 7.5 | 0 to 4.2 | 0 to 0.6 |
| `SIMPLE`, after | 100,000 | 0.4 to 0.6 | 0.4 | 2.1 to 2.5 | 0.5 to 2.5 | 0 to 0.4 |

On one running site with the checkout function, one run each, write-behind went from 54 to 20 µs, beside 3.8 of sorting, and the flush from 19 to 13.

## Compaction in the steady state

Fifteen minutes of `SIMPLE` at 100,000/s, beside 14 GB of imported files. In the last two quarters an update cost 0.6 µs on the apply thread, 0.5 of sorting, 2.3 of
write-behind, 2.1 of flush and **6.2 of compaction**, which had risen from 3.5. It wrote 370 bytes. A key passed through 3.7 compactions, at 0.58 µs each, and
few had reached the last level, so the cost will rise further. The store alone thus takes 11.7 µs of the 12 that were the goal for all threads.

By calculation, compacting level 0 at 8 files saves about 1.2 µs an update, and costs a read about as much. I left it.

## What went wrong

- I expected unsorted leaves to make an insertion cost 0.1 µs. It cost 0.35, and the hash probe 0.15, since the apply thread's caches are cold after each wait.
  Only appending, and prefetching the probes of a transaction together, helped.
- I expected RocksDB's write buffer to be the main cost of write-behind. Removing it gained little at first: a second pass over the overlay and the range cache took its place.
- `instanceof` on a leaf loads its header, which serialized the misses that the following prefetch loop was to overlap.
- RocksDB compacts an ingested file with exactly one range deletion at once. The flush now repeats a deletion.

## Not done

- Write-behind and the flush are each about three times their roofline, and compaction five times.
- RocksDB rewrites each file that reaches the last level once more, to clear its sequence numbers. That includes bulk loads.
