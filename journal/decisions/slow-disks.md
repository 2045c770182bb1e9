# Delivery ahead of the local log

## Problem

A site delivered an entry only once a majority had acked it and its own log had synced it. Two sites with slow disks so failed 70,815 updates in
a minute beside a healthy majority. A stalled site also left the view, which ended its sessions' locks, and a stalled sequencer handed over.

The floor is the latency without that site's ack. On the rail matrix, the worst site then needs 125 ms instead of 124 if the central site stalls
and stays the sequencer, and 143 ms if it hands over. So a stalled sequencer stays.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| May the store pass the log? | Yes, since applied entries are stable | Rejected. A log that ends before its store is evidence of a rolled-back disk, also to 0.3.0 |
| | No. Rows wait in memory, and the apply thread waits when that is full | Chosen. Checkpoints, backups and the start need no change |
| When has a disk failed? | By the age of the oldest write | With syncs of 2 s that age swings between 2 and 6 s, so the state would flap |
| | By the time without any completed write, or a nearly full buffer | Chosen |
| What bounds the applied entries after a reboot, for a skip vote? | The end of the log | No longer true |
| | The next run's `Rejoin` entry | Chosen. The file stays unsealed until then, so its format is unchanged |

A new segment took five fsyncs in a row, and a trim two more. At 2 s each, a segment of 32 MiB then takes 10 to 14 s, which is less than the peak writes,
so the lag would grow without bound. The full segment, the new one and the manifest are now synced at once, and a trim shares that manifest: two in a row.
That is a calculation; the earlier log was not run with early delivery.

A `Configuration` entry still waits for the local log. Applying it writes a record that the next start compares with the log.

## Results

Five sites, 16 clients at a follower whose every fsync is delayed: a p99 of 110 ms without a delay, 140 ms at 400 ms and 138 ms at 1.5 s, with no error.
The rise is the distance to the next voter. In the simulation of nine sites, syncs of 2 s at the central, the western or a coast site add at most 15 ms
to the slowest commit anywhere.

Three sites on a crowded machine, 12,000 updates a second, syncs of 2 s at site 1 for a minute, one run: no failure, and no change of state or view.
The p99 was 510 ms there and 369 and 402 ms elsewhere, but single seconds had up to 720 ms before the fault, so that run says nothing about latency.
