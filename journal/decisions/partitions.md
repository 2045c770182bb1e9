# Partitions, and procedures that commit

## Problem

The peak adds 14,000 bookings a second, and deleting a row costs as much as inserting it.

## Options

The rejected options were judged by their cost, not built. Speed has not been measured yet.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Catalog | A partition names its parent | A list in the parent would make each new partition conflict with every sale |
| Phantoms | A scan whose keys the bounds do not cover reads a key of the parent's empty storage, which a new partition invalidates | A new kind of certification key would lengthen the commits |
| Plans | One plan for all partitions with the same layout, which gets the storage ids when it is opened | A plan for each partition exceeds replay's 4,000 planning steps at under 200 partitions |
| Hashing | PostgreSQL's values | With another function, the partitions of a dump refuse their rows |
| COMMIT in a procedure | The call unwinds into an immutable continuation, and the session runs the statement again | Committing inside the running statement would hold a worker, and could not be repeated after a conflict |

## What went wrong

- A build decodes only the columns that it needs, and did not count the partition key. Every key was null, so a default partition of over 1,000 rows passed
  its check. The comparison scripts have no builds; `PartitionCertificationTest` found it.
- A nested procedure looped for ever after its second COMMIT, because the resumed CALL kept its first continuation.
- DETACH kept the inherited triggers.
