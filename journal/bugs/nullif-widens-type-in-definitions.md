# NULLIF in a function or a table's expression returns the wider type of its arguments

Status: fixed

Found by the independent test of clients at 93666bfc.

Symptom: `nullif` of a `date` or `timestamp` and a wider type has the wider type in a default, a check, a generated column, an index, a
trigger's condition and the body of a function other than a trigger's. The same holds in a view that was created before 0.3.0, and where `nullif` is an item of a view's FROM. It shows in a cast
to text and in arithmetic. Cast the second argument to the type of the first. So it is in `ALTER COLUMN TYPE ... USING`. A new view has the right type, but
moves a `timestamp` that is compared with a `timestamptz` forward if the session's time zone skips it.

Cause: The comparison casts both arguments to the wider type. Stored text has no version, so a change of its type would break existing
views and indexes.

Fix: A bound tree states the type, so new definitions have the narrow form, and migrated ones keep the wide form as a visible cast. See [the decision](../decisions/stored-bound-trees.md).

Failed attempts: An exact form of the cast in stored text [broke GROUP BY](finalization-breaks-grouped-nullif.md).
The narrower type in functions [outdated their indexes](corrected-function-outdates-its-index.md). The cast that a new view stores is unsafe in a check or an index, and was not written there. Unlike a view's columns, theirs can
change their type. After a change from `date` to `timestamp`, the cast would silently drop the time of day.

Cost: none.

Test: `NullIfTest`.
