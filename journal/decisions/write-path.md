# The write path, background priorities and large transactions

All figures are single runs of one site with the 40 GB on a virtual machine of 8 cores. Its host was shared and busy: the same load
took 1.5 cores in one minute and 3.1 in another. CPU shares come from a sampling profiler.

## Problem and roofline

At 20,000 updates/s, write-behind and the cache update took 0.28 cores on three threads, and flushes 0.10. The profile showed
cache misses, at about 200 ns each. Each thread followed five pointers for each row, one after another, and the memtable's skip
list added ten misses for a random key. A row must be loaded once, and those loads can overlap: about 0.05 cores.

| Change | Cores before | After |
| --- | --- | --- |
| The memtable merges a sorted generation into copies of its leaves | 0.10 | 0.03 |
| Rows are prefetched by leaf, and one thread makes all three passes unless there is a backlog. With the line above | 0.28 | 0.19 |
| A flush after 5 to 8 s instead of 21 to 30, which also shortens a restart. RocksDB sorts a smaller buffer | 0.10 | 0.05 |
| A search tree over each table index, instead of samples and the index block | 0.08 | 0.05, at half the read rate; not a clear gain |

More flushes mean more compactions of level 0, so the next level is now at most 256 MB instead of 1 GB. Compaction took 0.03 to 0.10 cores.

## An hour of writes

A program wrote rail-shaped rows straight into the store, at 100,000 transactions a second, beside one reader.

- The writer took 0.23 cores, write-behind 0.6, flushes 0.27 and compactions 0.3 to 1.0. The write pressure stayed 0, and no entry took over 6 ms.
- After 72 million transactions, an hour of the peak, the files had grown by 5.1 GB. Compactions and paced deletions held up to 0.8 GB more.
- A get stayed at 15 to 20 µs. A scan of 50 seats went from 32 to about 50 µs, and a customer's bookings from 75 to 100, since a scan seeks in
  every run. Range filters for the upper levels would save an estimated 0.05 cores at the peak, and were not built.
- Value compression was a third of write-behind. Skipping runs of literals then made it a quarter faster in isolation.

## Priorities

A thread that wakes every 0.3 ms shared one core with a thread that never sleeps. Its longest of 2,000 waits:

| The other thread | Longest wait |
| --- | --- |
| Default, or `SCHED_BATCH` alone | 4.0 ms |
| **`SCHED_BATCH`, nice 10** | 0.1 ms; 0.8 on a second machine |
| Nice 19, or `SCHED_IDLE` | 0.2 ms; 0.4 to 1.1 |

Nice 10 is as good as the minimum, and leaves compaction a tenth of a contested core. RocksDB's threads inherit it from the thread that starts them.

## Jobs beside 6,000 updates/s and 22,222 reads/s

Each second's update p99 in ms, as the median and the maximum over 20 s, without network delay. A tenth of a commit between regions is 13 ms.
Run 1 read the older files of 21 GB. From run 3 on, backups are paced, and long tasks get a sixteenth of a busy site instead of an eighth.
Run 4 also turned off the compiler's uncommon traps.

| beside | run 1 | run 2 | run 3 | run 4 |
| --- | --- | --- | --- | --- |
| nothing | 10; 19 | 9; 12 | 4; 23 | 26; 133 |
| 40 reports | 17; 230 | 10; 246 | 9; 24 | 17; 24 |
| a purge, 2,000 rows a statement | 18; 97 | | 18; 49 | 18; 49 |
| an index build | 19; 1,925 | 18; 113 | 14; 45 | 19; 33 |
| a backup | 23; 43 | | 13; 45 | 13; 20 |
| `ordo verify` | 20; 43 | 9; 18 | 12; 27 | 11; 26 |
| inserting, updating and deleting a million rows | 53; 477 | 25; 451 | 13; 159 | 23; 1,004 |

The index build and `ordo verify` were observed for their first 25 s only. The host's noise is as large as the effect. In run 2 the compiler
took over 2 cores for the first 3 s of the index build; run 4 shows no clear gain, so its options were not adopted. The stall of run 1 was not explained.

## Large transactions

A commit inserted all rows of its chunks, in 0.4 to 0.8 s for a million. Each chunk is now inserted into a generation of its own on arrival,
without a seqno. The commit sets one seqno for all, adds the few thousand rows of the active generation, and replaces that. The profile
puts the commit at about 40 ms.

- The first version grew a hash table for those rows, which alone paused the apply thread for over 100 ms (runs 1 and 2).
- Run 2's worst seconds coincided with a young collection of 2.3 s, at the transaction's origin. Other sites were not measured.
- Schema changes, commits while a change stream is captured, and transactions over an eighth of the heap take the old path. Point reads are still
  certified one by one at the commit.

## 16 GB of memory

With the rest of the memory locked by another process, the same load ran for 70 s without a failure, at an update p99 of 13 ms and a read p99 of 6.
Its 2,400 disk reads a second cost about 0.6 cores. Submitting a read, the hand-over and the wake-ups took 110 µs, which a suspended statement
would pay too. Waiting on the event loop would stall its other clients. A read from the disk therefore still restarts its statement on a worker.
