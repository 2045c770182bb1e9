# Partitions, and procedures that commit

## Problem

The peak adds 14,000 bookings a second, and deleting a row costs as much as inserting it.

## Options

The rejected options were judged by their cost, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Catalog | A partition names its parent | A list in the parent would make each new partition conflict with every sale |
| Phantoms | A scan whose keys the bounds do not cover reads a key of the parent's empty storage, which a new partition invalidates | A new kind of certification key would lengthen the commits |
| Plans | One plan for all partitions with the same layout, which gets the storage ids when it is opened | A plan for each partition exceeds replay's 4,000 planning steps at under 200 partitions |
| Hashing | PostgreSQL's values | With another function, the partitions of a dump refuse their rows |
| COMMIT in a procedure | The call unwinds into an immutable continuation, and the session runs the statement again | Committing inside the running statement would hold a worker, and could not be repeated after a conflict |

## Retention beside sales

`bench/scripts/measure-retention.sh 38` at e70879e2: three sites, 1,000 sales and 4,000 bookings a second, and a partition for each minute. One run, at load averages of 16 to 310.
None of 2,338,529 sales failed. From the fourth minute on, the store stayed between 60 and 87 MB, while it took in about 19 MB a minute. A DROP took 95 to 540 ms with its login.
The median latency of each minute was 63 to 75 ms. The p99 was 72 to 133 ms in 30 minutes, and 273 to 1,564 ms in eight. The worst of those coincided with a restore of 40 GB
on the same disk, and not with a DROP; the others were not examined.

## What went wrong

- After its first COMMIT, a procedure could return 40001 or 40003, which tell a client to repeat the call or to resolve it as a whole. It now gets OD004.
- ONLY became a part of a table's name, so a load after `TRUNCATE ONLY` was neither repeated nor staged.
- A build decodes only the columns that it needs, and did not count the partition key. Every key was null, so a default partition of over 1,000 rows passed
  its check. The comparison scripts have no builds; `PartitionCertificationTest` found it.
- A nested procedure looped for ever after its second COMMIT, because the resumed CALL kept its first continuation.
- DETACH kept the inherited triggers.
