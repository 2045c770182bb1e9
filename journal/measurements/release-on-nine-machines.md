# Release 0.4.0 at 40 GB on nine machines

## The question

Does the release carry the peak, 20,000 checkouts a second and three times the peak with 40 GB at each site, what does each fault cost at the peak,
and does any of them lose a commit? How does it compare with `ad6e011f` on the same machines? Nothing has run at this size since that commit.

One machine [cannot offer these loads to nine sites](checkouts-on-nine-machines.md), and cannot drop unsynced writes. The targets are stated for nine machines
of 8 cores, so that is the smallest cluster that answers. One machine imports the data alone, and the other eight start when it has finished.
The limit is 110 core-hours. Every step of `bench/scripts/measure-site.sh` first passed with three or five sites on one machine.
