# Two spilled updates of disjoint ranges got 40001

Status: fixed from cluster version 6

Found by concurrent updates of 340,000 rows each at da82c549: 2 of 10 pairs of simultaneous commits failed.

Symptom: of two spilled transactions that updated `id <= 340000` and `id > 360000`, one got 40001 on "all rows" if they committed at once. One after the other, both committed.

Cause: the keys of a spilled commit enter no change log, so it ended the table's watch. Every large range that an origin had validated just before then counted as changed.

Fix: the log gets the range that those keys span, and only a read that overlaps it counts as changed.

Failed attempts: none.

Cost: a new kind of entry in the change log. A filtered scan is still certified against its whole table, so any such commit aborts it.

Test: `DisjointSpillsTest`.
