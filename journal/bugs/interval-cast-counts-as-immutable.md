# An index on text::interval missed rows

Status: fixed

Found by the independent test of clients at 71e3321. 13a8d40 has it too.

Symptom: A row that was written under `IntervalStyle = sql_standard` with `'-1 2:00:00'` was not found through the index under `postgres`.
In a statement, `'-1 2:00:00'::text::interval` ignored the style.

Cause: The cast counted as immutable.

Fix: As in PostgreSQL, a new index or generated column with that cast gets 42P17. A statement's constant is cast when it runs, if its text can
depend on the style.

Failed attempts: none.

Cost: Such definitions were accepted before. Existing ones stay, and a restore accepts them. Such an index was [corrected later](index-on-interval-cast-misses-rows.md).
 In a view, such a constant still has the value of the style `postgres`, because stored text must keep its meaning.

Test: `IntervalCastTest`.
