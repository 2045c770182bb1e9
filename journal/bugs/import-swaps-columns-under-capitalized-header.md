# A capitalized CSV header in another order swapped columns

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: `ordo import` and COPY loaded a file with the header `Id,Destination,Origin` into (id, origin, destination).

Cause: the check for a reordered header compared the names exactly.

Fix: it also compares them without case, spaces, underscores and hyphens.

Cost: such a file is now refused, also by COPY, where PostgreSQL ignores the header. List the columns in its order.

Test: `CopyTest.refusesAReorderedHeaderInAnotherSpelling`.
