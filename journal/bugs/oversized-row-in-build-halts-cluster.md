# An oversized row in a build ended all sites, also after a restart

Status: fixed

Found by: the independent stress test at e16199f4.

Symptom: a `CREATE TABLE AS` put a value of 3 MB into 150 columns. All sites exhausted their heaps, and at every start if the row was written just before
COMMIT. An INSERT of that row ended its site. A row just above 4 MiB was stored, and could then not be updated.

Cause: a build had no limit on a row's size or memory, and an INSERT compared the size only after encoding the row.

Fix: `RowSizes` bounds the size before the encoding. `RowMeter` limits the entries, the memory and the work of each row of a build. The background passes apply
these limits at every cluster version, so the origin refuses such a build. A commit of version 5 may have been acknowledged with a larger row, so it aborts only
if the row exceeds a third of the largest heap that a site has declared: no site can have applied that. A site whose own heap is too small for a smaller row
stops, and names the remedy.

Failed attempts: letting the site with the small heap copy the rows of the larger one. It then exhausted its heap when it read that row.

Cost: a build whose row needs over 64 MiB, or 268 million units of work, runs in its transaction, and conflicts with the writers of its table.

Test: `BuildLimitsTest`, `RowLimitsTest`.
