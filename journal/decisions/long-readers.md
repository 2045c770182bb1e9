# Long readers beside short transactions

## CPU

40 reports took every core of a selling site, and its reads failed. The options:

- **A lower thread priority.** An unprivileged thread cannot raise it again, and a starved thread delays every safepoint.
- **A few permits.** A statement that waits for a lock, the disk or `pg_sleep` would have to return its permit.
- **Pauses.** After each millisecond of CPU, a long task books it on a shared clock and sleeps until its turn. It holds
  nothing meanwhile. Only this was built. The share follows the process's other CPU use, so an idle site gives 3/4 of its
  cores to reports.

`bench/scripts/one-site.sh rail`: one site and its generator on 8 cores, 2,222 updates/s and 22,222 reads/s, no network
delay. The update p99 in ms, over three alternating runs. One run of 601185d timed out in three of the jobs.

| beside | 601185d | after |
| --- | --- | --- |
| nothing | 17-36 | 6.5-8.3 |
| 40 reports | 399-434, and reads fail | 9.7-10.7 |
| a purge, 2,000 rows a statement | 22-41 | 10.9-11.1 |
| index builds | 33-54 | 12.1-14.0 |
| `ordo verify` and backups | 26-33 | 10.3-16.4 |

The second column includes [the table reader](table-reader.md). A job adds 2 to 9 ms: under 10% of a commit between regions,
but far more of one without delay. The price is that the reports ran at 13-17 a second instead of 34-43. Backups are not paced.

## Snapshots

A snapshot pins two or three generations on the heap, so about 55 long readers expired the oldest. The options:

- **A later RocksDB snapshot plus one generation.** It gains a factor of 2 to 3 and no more.
- **A RocksDB snapshot at each reader's seqno.** Writes would have to wait and be split there, and acquiring a snapshot
  would need a count for each seqno.
- **Files.** Built: beyond the heap's limit, write-behind copies a pinned generation into the memtable's layout, in a mapped
  temporary file. Short transactions pay nothing. The limit is 8 times as large and the layout denser; the test holds 160
  snapshots that pin over three times the heap's limit.

A generation with a range deletion is not spilled, and an idle open cursor keeps its generations until it next advances.
