# Scheduled backups

An operator's review found that no backup happened unless the operator wrote a timer, a copy and a deletion.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Which site takes them? | Each site that has `backup.interval`, as with the archive | An elected site needs a takeover, and the first backup of its successor is a full copy just when a machine has failed |
| How are they incremental? | Unchanged table files are hard links to the previous backup | A chain of increments makes a restore and a deletion depend on other backups |
| How are they ordered? | By a serial number in the name | A clock can be set back, and a forced recovery lowers the seqno. Either would delete the newest backup |
| Does a stop wait for one? | Only for its checkpoint | A hanging mount would block the restart that follows a state transfer |

Each backup is read back whole, the shared files too, so damage is found at the next interval. After any failure the next attempt copies everything.
That also serves file systems without hard links, where every second attempt fails.

The default is `none`, since only the operator knows a second disk. Object stores and encryption were not built.

One run from the package had five sites with `backup.interval=20s` under load. After one was killed, the others continued. Three backups of a site took 56 MB
instead of 84. The cluster was then deleted, and restored from the last backup and the archive to the second before a DELETE, with all 174,538 rows.
The cost at 40 GB was not measured.
