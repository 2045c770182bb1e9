# Sequences repeated values around setval and undone DDL

Status: fixed

Found by the independent test of the core at 784a217.

Symptom: values repeated after an older transaction's draw beside `setval`, after `setval(s, nextval(s) + 9)`, and after an undone
DROP or ALTER of a cyclic sequence. `currval` showed the value of a sequence whose creation was undone.

Cause: blocks were chosen by the snapshot, a site's block can be behind another's, private positions were forgotten, and oids are
reused.

Fix: `nextval` draws from the latest version of its sequence. Range reservations have [their own fix](range-reservation-repeats-values.md). A dropped sequence keeps its position, and an undone creation clears `currval`.

Cost: one read of the catalog's version for most draws. If `nextval` and `setval` are separate statements, nothing tells a
reservation from a reset; the docs say so.

Test: `SequenceCounterTest`, `SetvalRollbackTest`.
