# Needless aborts

Five small decisions. Figures are single runs on 3 sites, on a shared and busy machine.

**SKIP LOCKED and changed rows.** It skipped every row newer than the snapshot, so a price update made 300 free seats
look sold. Returning such rows instead would hand out seats that were just sold, and abort. So the statement runs again
on the latest snapshot if the earlier reads hold. Only otherwise does it return changed rows, last.

**Moving the snapshot.** It moves only once a transaction updates. Moving it for readers too would be serializable, but
programs rely on BEGIN and a first query to fix a point in time.

**DDL.** Replacing the catalog's version key by one read for each object would enlarge every sale. A replayable
statement survives DDL through replay anyway. So only the other steps get object reads, derived from the keys that they
touched. A new foreign key also rewrites the referenced table's entry, since it restricts deletions there. A new name
that another schema has too counts as a change of all objects, since it can change what a name denotes.

**Retries at the origin.** At most 5 attempts in 2 s, so that a hot row cannot multiply the load without bound. The
first version also retried the steps of an online schema change. That only delays their driver, which shrinks them.

**Turns on ranges.** Count-then-insert gave the three sites 0, 96 and 74 commits. With the start of the range as the
turn's key, they got 28, 51 and 44 in 10 s. The pattern still commits about 12 times a second.
